#include "bench/run/caller.h"

#include <utility>

#include "client/routing/router.h"

namespace gimbal::bench {
namespace {

class ClusterCaller final : public Caller {
 public:
  ClusterCaller(client::Environment& environment, const client::Options& options)
      : router_(environment, options) {}

  void StartBatch() override { router_.StartBatch(); }
  bool Submit(const client::Operation& operation, client::Client::Callback done) override {
    return router_.Submit(operation, std::move(done));
  }

  Journey JourneyOfThisRead() const override {
    const client::Request& read = *router_.finishing();
    const client::Request::Progress& progress = read.progress;
    return {.server = progress.first_asked == nullptr ? "" : progress.first_asked->address(),
            .detour = progress.retries > 0                ? Journey::kRetried
                      : progress.redirects > 0            ? Journey::kRedirected
                      : read.Awaits(progress.first_asked) ? Journey::kLeft
                                                          : Journey::kNone,
            .trouble = progress.trouble};
  }

  std::optional<std::string> WhyUnready() const override {
    if (router_.ready()) return std::nullopt;
    return "could not load the cluster's map: " + router_.last_trouble();
  }
  const client::Counters& counters() const override { return router_.counters(); }
  const client::SlotRoutes* routes() const override { return &router_.routes(); }

 private:
  client::Router router_;
};

}  // namespace

std::unique_ptr<Caller> MakeClusterCaller(client::Environment& environment,
                                          const client::Options& options) {
  return std::make_unique<ClusterCaller>(environment, options);
}

}  // namespace gimbal::bench
