#include "cli/local/local_etcd.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "cli/local/local_process.h"
#include "cli/local/local_secrets.h"
#include "io/etcd/etcd_gateway.h"
#include "io/system_clock.h"

namespace gimbal {
namespace {

constexpr Duration kPatience = 60s;

bool ListensWithoutTls(const LocalProcess& member) {
  std::string script;
  std::getline(std::ifstream(member.folder() / "run"), script, '\0');
  return script.find("--listen-peer-urls=http://") != std::string::npos;
}

absl::StatusOr<nlohmann::json> ListMembers(EtcdGateway& member) {
  return member.Call("/v3/cluster/member/list", nlohmann::json::object());
}

absl::Status CheckJoined(EtcdGateway& member) { return ListMembers(member).status(); }

// Succeeds once this member knows of no URL without TLS.
absl::Status UpdateUrls(EtcdGateway& member) {
  const auto list = ListMembers(member);
  if (!list.ok()) return list.status();
  absl::Status done;
  for (const nlohmann::json& listed : list->at("members")) {
    const std::string url = listed.at("peerURLs").at(0);
    if (url.starts_with("https:")) continue;
    const auto urls = nlohmann::json::array({absl::StrReplaceAll(url, {{"http:", "https:"}})});
    done.Update(
        member.Call("/v3/cluster/member/update", {{"ID", listed.at("ID")}, {"peerURLs", urls}})
            .status());
    done.Update(absl::UnavailableError("etcd still lists " + url));
  }
  return done;
}

absl::Status Insist(absl::Status (*step)(EtcdGateway&), int port, const LocalSecrets& secrets) {
  const std::string certificate = secrets.PathOf(LocalSecrets::kCertificate);
  const auto address =
      EtcdCluster::Parse(fmt::format("https://{}:{}", kLocalHost, port),
                         {certificate, certificate, secrets.PathOf(LocalSecrets::kKey)});
  if (!address.ok()) return address.status();
  EtcdGateway member(*address);
  const Instant deadline = SystemClock().Now() + kPatience;
  while (true) {
    absl::Status done = step(member);
    if (done.ok() || SystemClock().Now() >= deadline) return done;
    std::this_thread::sleep_for(50ms);
  }
}

}  // namespace

absl::Status SecureEtcdsPeers(const std::filesystem::path& dir, const LocalPlan& plan) {
  std::vector<LocalProcess> members;
  std::vector<int> ports;
  for (const LocalPlan::Process& process : plan.processes) {
    if (process.command.front() != "etcd") continue;
    // The scripts are rewritten only after this has succeeded.
    if (!ListensWithoutTls(members.emplace_back(dir / process.name))) return absl::OkStatus();
    ports.push_back(process.first_port);
  }
  // A lone member dials nobody.
  if (members.size() == 1) return absl::OkStatus();
  absl::Status done;
  for (const LocalProcess& member : members) done.Update(member.StartAsBefore());
  // Once a URL has changed, only the connections that are open already reach that member.
  for (const auto step : {CheckJoined, UpdateUrls}) {
    for (const int port : ports) {
      if (done.ok()) done = Insist(step, port, LocalSecrets(dir));
    }
  }
  LocalProcess::Stop(members);
  return done;
}

}  // namespace gimbal
