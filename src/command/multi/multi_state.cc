#include "command/multi/multi_state.h"

#include "command/request_parser.h"

namespace gimbal {
namespace {

constexpr size_t kShardBytesMax = 8 * kRequestBytesMax;
// Always granted, so that clients which hoard cost ordinary transactions nothing.
constexpr size_t kSmallBytesMax = size_t{16} * 1024;

}  // namespace

bool MultiBudget::Take(size_t bytes, std::unique_ptr<Share>& share) {
  if (!share) share.reset(new Share{*this});
  const size_t total = share->bytes + bytes;
  if (total > kRequestBytesMax || (total > kSmallBytesMax && used_ + bytes > kShardBytesMax)) {
    return false;
  }
  share->bytes = total;
  used_ += bytes;
  return true;
}

}  // namespace gimbal
