#pragma once

#include <cstddef>
#include <utility>
#include <vector>

#include "base/marks.h"
#include "client/request.h"

namespace gimbal::client {

// Lets equal reads share one fetch. A read may join another only while no attempt of that one has
// left, so whichever attempt answers ran after both began, and before either ended. The result is
// then linearizable for both. Nothing is kept once it has been given out.
class SharedReads {
 public:
  // If true, the read needs no attempts and no alarm until TakeNext() has given it back.
  bool Join(Request& read) {
    if (latest_.empty()) latest_.resize(kPlaces);
    Request*& latest = latest_[read.slot % kPlaces];
    if (latest == nullptr || latest == &read || !MayShare(*latest, read)) {
      latest = &read;
      return false;
    }
    Mark("client.shared_a_read");
    read.progress.next_sharer = std::exchange(latest->progress.next_sharer, &read);
    return true;
  }

  // For a read that has ended: one of those that had joined it, or null.
  static Request* TakeNext(Request& ended) {
    Request* next = ended.progress.next_sharer;
    if (next != nullptr) ended.progress.next_sharer = std::exchange(next->progress.next_sharer, {});
    return next;
  }

  // No read can join this one any more.
  void Close(const Request& read) {
    if (latest_[read.slot % kPlaces] == &read) latest_[read.slot % kPlaces] = nullptr;
  }

 private:
  // Far more than the reads that wait for their packets. A collision only costs a fetch.
  static constexpr size_t kPlaces = 4096;
  // A server whose clock has stood still is told so ahead of a read, as of when that was queued.
  static constexpr Duration kAgeMax = 20ms;

  static bool MayShare(const Request& first, const Request& read) {
    return first.slot == read.slot &&
           (!first.progress.has_left || Planted("client.shares_a_read_that_has_left")) &&
           first.deadline <= read.deadline && read.began - first.began < kAgeMax &&
           first.encoded == read.encoded;
  }

  // By slot, the last read that has attempts of its own and has not ended.
  std::vector<Request*> latest_;
};

}  // namespace gimbal::client
