// The calls that are only a convenient form of Client::Call().

#include <string>
#include <utility>
#include <vector>

#include "gimbal/client.h"

namespace gimbal::client {

bool Client::Increment(std::string_view key, int64_t by, Callback done) {
  return Call({"INCRBY", key, std::to_string(by)}, std::move(done));
}

bool Client::HashGet(std::string_view key, std::string_view field, Callback done) {
  return Call({"HGET", key, field}, std::move(done));
}

bool Client::HashGetAll(std::string_view key, HashCallback done) {
  return Call({"HGETALL", key}, [done = std::move(done)](const Result& result) {
    std::vector<Field> fields;
    if (result.outcome == Outcome::kOk) {
      const std::vector<Reply>& words = result.reply->elements;
      for (size_t i = 0; i + 1 < words.size(); i += 2) {
        fields.push_back({words[i].text, words[i + 1].text});
      }
    }
    done(result, fields);
  });
}

bool Client::HashSet(std::string_view key, std::span<const Field> fields, Callback done) {
  std::vector<std::string_view> words{"HSET", key};
  for (const Field& field : fields) words.insert(words.end(), {field.name, field.value});
  return Call(words, std::move(done));
}

bool Client::HashDelete(std::string_view key, Words fields, Callback done) {
  std::vector<std::string_view> words{"HDEL", key};
  words.insert(words.end(), fields.begin(), fields.end());
  return Call(words, std::move(done));
}

bool Client::HashIncrement(std::string_view key, std::string_view field, int64_t by,
                           Callback done) {
  return Call({"HINCRBY", key, field, std::to_string(by)}, std::move(done));
}

bool Client::Stamp(std::string_view key, Callback done) {
  return Call({"STAMP", key}, [done = std::move(done)](Result result) {
    if (result.outcome == Outcome::kOk && !result.reply->elements.empty()) {
      result.value = result.reply->elements[0].text;
    }
    done(result);
  });
}

}  // namespace gimbal::client
