#include "gateway/proving_stream.h"

#include <utility>

#include "client/resp_writer.h"
#include "crypto/secrets.h"

namespace gimbal::gateway {
namespace {

// Of either reply. It is all that a stranger at a server's address can make a gateway keep.
constexpr size_t kLineBytesMax = 256;

}  // namespace

void ProvingStream::Open(Target target) {
  proof_ = {target.host, target.port, GatewayProof::NewNonce()};
  error_.clear();
  inner_->Open(std::move(target));
}

bool ProvingStream::Send(std::string& bytes) {
  if (stage_ >= Stage::kAwaitsOk) return inner_->Send(bytes);
  held_ += bytes;
  bytes.clear();
  if (std::exchange(stage_, Stage::kAwaitsProof) == Stage::kAwaitsProof) return true;
  std::string challenge;
  AppendCommand(
      {"GIMBAL", "CHALLENGE", proof_.host, std::to_string(proof_.port), proof_.gateways_nonce},
      challenge);
  return inner_->Send(challenge);
}

void ProvingStream::Close() {
  inner_->Close();
  stage_ = Stage::kSilent;
  std::string().swap(held_);
  line_.clear();
}

bool ProvingStream::OnBytes(std::string_view bytes, Duration age) {
  while (stage_ != Stage::kProven && !bytes.empty()) {
    const std::string_view piece = bytes.substr(0, std::min(bytes.find('\n'), kLineBytesMax) + 1);
    line_ += piece;
    bytes.remove_prefix(piece.size());
    if (!line_.ends_with('\n') && line_.size() <= kLineBytesMax) continue;
    if (!TakeLine(std::exchange(line_, {}))) return false;
  }
  return bytes.empty() || listener_.OnBytes(bytes, age);
}

bool ProvingStream::TakeLine(std::string_view line) {
  if (stage_ == Stage::kAwaitsOk) {
    stage_ = Stage::kProven;
    if (line != "+OK\r\n") error_ = "it has refused the proof of the peer secret";
    return error_.empty();
  }
  proof_.servers_nonce = line.substr(1, line.find(' ') - 1);
  const std::string expected =
      "+" + proof_.servers_nonce + " " + proof_.ServersSignature(secret_) + "\r\n";
  if (stage_ != Stage::kAwaitsProof || !SecretsMatch(line, expected)) {
    error_ = "it has not proved that it has the peer secret";
    return false;
  }
  stage_ = Stage::kAwaitsOk;
  std::string bytes;
  AppendCommand({"GIMBAL", "PROVE", proof_.GatewaysSignature(secret_)}, bytes);
  bytes += std::exchange(held_, {});
  return inner_->Send(bytes);
}

}  // namespace gimbal::gateway
