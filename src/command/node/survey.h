#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <utility>

#include "command/table.h"

namespace gimbal {

// Answers a command from what each thread of the server knows. A Question is a value that begins
// empty. Each thread fills in a copy of it, and the asking thread then adds those up:
//
//   // Runs on the thread that is asked. Returns false to be called again after other work.
//   bool Ask(Commands& thread, WorkMeter& meter);
//   void Add(Question other);
//   void Answer(Reply& reply);
//   size_t MemoryBytes() const;
template <typename Question>
class Survey final : public Procedure {
 public:
  // Replies at once if it can, as on a single thread, and otherwise leaves a procedure.
  static void Run(NodeCall& call, const Question& empty) {
    Question own = empty;
    const bool is_done = own.Ask(call.commands, call.meter);
    const uint16_t threads = call.node.CountThreads();
    if (is_done && threads == 1) return own.Answer(call.reply);

    auto survey = std::make_unique<Survey>(call.commands, empty);
    Tally& tally = *survey->tally_;
    const uint16_t home = call.node.OwnThread();
    for (uint16_t thread = 0; thread < threads; ++thread) {
      if (thread != home && call.node.PostTo(thread, Visit{survey->tally_, home, empty})) {
        ++tally.awaited;
      }
    }
    if (is_done) {
      tally.total.Add(std::move(own));
    } else {
      survey->own_ = std::move(own);
    }
    call.client.procedure = std::move(survey);
  }

  Survey(Commands& commands, const Question& empty)
      : commands_(commands), tally_(std::make_shared<Tally>(commands.sweep_relay(), empty)) {}

  std::vector<Slot> NextRound(const RoundOutcome& last, Reply& reply) override {
    if (WorkMeter unlimited; own_) {
      if (own_->Ask(commands_, unlimited)) tally_->total.Add(*std::exchange(own_, std::nullopt));
    } else if (tally_->awaited == 0) {
      tally_->total.Answer(reply);
    } else if (last.late && !HasItsOwnTimeout()) {
      if constexpr (requires { Question::kHasEffects; }) {
        reply.Error(
            "UNCERTAIN a thread of this server has not answered, and the others have acted");
      } else {
        ReplyTryAgain(reply, "a thread of this server has not answered");
      }
    }
    return {};
  }
  bool Sleep(const std::function<void()>& wake) override {
    if (own_ || tally_->awaited == 0) return false;
    tally_->channel.Sleep(wake);
    return true;
  }
  bool HasItsOwnTimeout() const override {
    return requires { Question::kMayTakeLong; };
  }
  bool NeedsData() const override { return false; }
  void RunStep(Slot /*slot*/, Transaction& /*transaction*/) override {}
  size_t MemoryBytes() const override {
    return tally_->total.MemoryBytes() + (own_ ? own_->MemoryBytes() : 0);
  }

 private:
  // Only the asking thread uses or owns it.
  struct Tally {
    Tally(SweepRelay& relay, Question empty) : channel(relay), total(std::move(empty)) {}

    SweepRelay::Channel channel;
    Question total;
    size_t awaited = 0;
  };

  struct Visit {
    std::weak_ptr<Tally> tally;
    uint16_t home = 0;
    Question question;
    bool is_answered = false;

    void operator()(Commands& thread) {
      if (tally.expired()) return;
      if (is_answered) {
        const std::shared_ptr<Tally> held = tally.lock();
        held->total.Add(std::move(question));
        if (--held->awaited == 0) held->channel.Wake();
        return;
      }
      WorkMeter unlimited;
      is_answered = question.Ask(thread, unlimited);
      const uint16_t next = is_answered ? home : thread.node().OwnThread();
      thread.node().PostTo(next, std::move(*this));
    }
  };

  Commands& commands_;
  const std::shared_ptr<Tally> tally_;
  // This thread's part, until it is finished.
  std::optional<Question> own_;
};

}  // namespace gimbal
