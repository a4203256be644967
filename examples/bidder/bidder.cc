// bidder HOST:PORT [AUCTIONS]
//
// A toy ad bidder. Each auction looks up 40 campaigns, and has 10 ms to pick the highest bid among
// those that answered. The winner is then charged, exactly once, even if a server fails meanwhile.

#include <gimbal/client.h>

#include <chrono>
#include <cstdlib>
#include <iostream>
#include <random>
#include <string>
#include <vector>

namespace {

using namespace std::chrono_literals;
using gimbal::client::Client;
using gimbal::client::Outcome;
using gimbal::client::Result;

constexpr int kCampaigns = 1000;
constexpr size_t kLookupsPerAuction = 40;
constexpr size_t kUnfinishedMax = 400;

std::string BidKey(int campaign) { return "bid:" + std::to_string(campaign); }
long ToNumber(std::string_view text) { return std::atol(std::string(text).c_str()); }

class Bidder {
 public:
  explicit Bidder(const std::string& server) : client_({.seeds = {server}}) {}

  void PlaceBids() {
    for (int campaign = 0; campaign < kCampaigns; ++campaign) {
      Expect(client_.Set(BidKey(campaign), std::to_string(1 + random_() % 100),
                         [this](const Result& result) { Expect(result); }));
    }
    PollUntilAtMost(0);
  }

  void RunAuctions(int count) {
    for (int i = 0; i < count && errors_ == 0; ++i) {
      StartAuction();
      PollUntilAtMost(kUnfinishedMax);
    }
    PollUntilAtMost(0);
    std::cout << count << " auctions, " << partial_ << " with lookups missing, " << charged_
              << " charged\n";
  }

  bool ok() const { return errors_ == 0; }

 private:
  void StartAuction() {
    std::vector<std::string> keys(kLookupsPerAuction);
    for (std::string& key : keys) key = BidKey(static_cast<int>(random_() % kCampaigns));
    const std::vector<std::string_view> views(keys.begin(), keys.end());
    Expect(client_.MultiGet(views, 10ms, [this, keys](std::span<const Result> bids) {
      size_t winner = 0;
      bool partial = false;
      for (size_t i = 0; i < bids.size(); ++i) {
        partial |= bids[i].outcome != Outcome::kOk;
        if (ToNumber(bids[i].value) > ToNumber(bids[winner].value)) winner = i;
      }
      partial_ += partial;
      if (const long price = ToNumber(bids[winner].value)) Charge("spent:" + keys[winner], price);
    }));
  }

  // Read, add, and write only if nobody else has written since.
  void Charge(const std::string& key, long price) {
    const auto written = [this, key, price](const Result& result) {
      if (result.outcome == Outcome::kConflict) return Charge(key, price);
      charged_ += Expect(result);
    };
    Expect(client_.GetVersioned(key, [this, key, price, written](const Result& spent) {
      if (spent.outcome == Outcome::kNotFound) {
        Expect(client_.Set(key, std::to_string(price), written, {.if_absent = true}));
      } else if (Expect(spent)) {
        Expect(client_.Set(key, std::to_string(ToNumber(spent.value) + price), written,
                           {.if_version = spent.version}));
      }
    }));
  }

  void PollUntilAtMost(size_t unfinished) {
    while (client_.unfinished() > unfinished) client_.Poll(100ms);
  }

  bool Expect(const Result& result) {
    if (result.outcome == Outcome::kOk) return true;
    if (errors_++ == 0) std::cerr << "a request failed: " << result.error << "\n";
    return false;
  }

  void Expect(bool accepted) {
    if (!accepted) Expect({.outcome = Outcome::kRefused, .error = "too many are unfinished"});
  }

  Client client_;
  std::minstd_rand random_;
  int partial_ = 0;
  int charged_ = 0;
  int errors_ = 0;
};

}  // namespace

int main(int argc, char** argv) {
  if (argc < 2) {
    std::cerr << "usage: bidder HOST:PORT [AUCTIONS]\n";
    return 2;
  }
  Bidder bidder(argv[1]);
  bidder.PlaceBids();
  if (bidder.ok()) bidder.RunAuctions(argc > 2 ? std::atoi(argv[2]) : 1000);
  return bidder.ok() ? 0 : 1;
}
