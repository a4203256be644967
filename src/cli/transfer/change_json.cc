#include "cli/transfer/change_json.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/locale/utf.hpp>
#include <cmath>
#include <iterator>

namespace gimbal {
namespace {

using client::Change;
using client::ChangeBatch;

bool IsUtf8(std::string_view bytes) {
  namespace utf = boost::locale::utf;
  for (const char* next = bytes.begin(); next != bytes.end();) {
    const utf::code_point point = utf::utf_traits<char>::decode(next, bytes.end());
    if (point == utf::illegal || point == utf::incomplete) return false;
  }
  return true;
}

// A document for each line would take several times as long as all the rest of the reader.
class ChangeWriter {
 public:
  explicit ChangeWriter(std::string& out) : out_(out) {}

  void Line(const ChangeBatch& batch, const Change& change) {
    constexpr std::array kTypes = {"none", "string", "hash", "set", "zset", "list"};
    out_ += R"({"key":)";
    Bytes(change.key);
    change.edit ? Edit(change) : Value(change);
    Add(R"(,"version":{},"slot":{},"type":"{}")", change.version, batch.slot,
        kTypes[static_cast<size_t>(change.type)]);
    if (change.expires_at != 0) Add(R"(,"expires_at":{})", change.expires_at);
    Elements expiring;
    std::ranges::copy_if(change.elements, std::back_inserter(expiring),
                         [](const Element& field) { return field.expires_at != 0; });
    if (!expiring.empty()) {
      out_ += R"(,"fields_expire_at":)";
      ByName(expiring, [&](const Element& field) { Add("{}", field.expires_at); });
    }
    out_ += &change == &batch.changes.back() ? "}\n" : ",\"more\":true}\n";
  }

 private:
  using Element = Change::Element;
  using Elements = std::vector<Element>;
  using enum Change::Type;

  template <typename... Arguments>
  void Add(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    fmt::format_to(std::back_inserter(out_), format, std::forward<Arguments>(arguments)...);
  }

  void Bytes(std::string_view bytes) {
    if (!IsUtf8(bytes)) {
      return Add(R"({{"base64":"{}"}})", absl::Base64Escape({bytes.data(), bytes.size()}));
    }
    const auto is_special = [](uint8_t byte) { return byte < ' ' || byte == '"' || byte == '\\'; };
    out_ += '"';
    while (true) {
      const char* special = std::ranges::find_if(bytes, is_special);
      out_.append(bytes.begin(), special);
      if (special == bytes.end()) break;
      if (*special == '"' || *special == '\\' || *special == '\n') {
        Add("\\{}", *special == '\n' ? 'n' : *special);
      } else {
        Add("\\u{:04x}", int{*special});
      }
      bytes = {special + 1, bytes.end()};
    }
    out_ += '"';
  }

  template <typename Write>
  void Each(std::string_view brackets, const Elements& elements, Write write) {
    out_ += brackets.front();
    for (const Element& element : elements) {
      if (&element != elements.data()) out_ += ',';
      write(element);
    }
    out_ += brackets.back();
  }

  // An object, unless a name cannot be one of its keys.
  template <typename Write>
  void ByName(const Elements& elements, Write write) {
    const bool is_object = std::ranges::all_of(elements, IsUtf8, &Element::name);
    Each(is_object ? "{}" : "[]", elements, [&](const Element& element) {
      if (!is_object) out_ += '[';
      Bytes(element.name);
      out_ += is_object ? ':' : ',';
      write(element);
      if (!is_object) out_ += ']';
    });
  }

  // As text that sorts, since JSON's numbers are often read as doubles.
  void Position(const Element& element) { Add(R"("{:016x}")", element.position); }

  void Named(const Change& change) {
    if (change.type == kSet) {
      return Each("[]", change.elements, [&](const Element& member) { Bytes(member.name); });
    }
    ByName(change.elements, [&](const Element& element) {
      if (change.type == kHash) return Bytes(element.value);
      std::isinf(element.score) ? Add(R"("{}")", element.score) : Add("{}", element.score);
    });
  }

  void Value(const Change& change) {
    out_ += R"(,"value":)";
    if (change.type == kNone) return Add("null");
    if (change.type == kString) return Bytes(change.value);
    if (change.type != kList) return Named(change);
    Each("[]", change.elements, [&](const Element& element) { Bytes(element.value); });
    if (!change.is_large) return;
    out_ += R"(,"positions":)";
    Each("[]", change.elements, [&](const Element& element) { Position(element); });
  }

  void Edit(const Change& change) {
    const Change::Edit& edit = *change.edit;
    out_ += R"(,"edit":{"set":)";
    if (change.type == kList || change.type == kString) {
      Each("[]", change.elements, [&](const Element& element) {
        out_ += '[';
        change.type == kList ? Position(element) : Add("{}", element.position);
        out_ += ',';
        Bytes(element.value);
        out_ += ']';
      });
    } else {
      Named(change);
    }
    out_ += R"(,"remove":)";
    Each("[]", edit.removed, [&](const Element& element) {
      change.type == kList ? Position(element) : Bytes(element.name);
    });
    if (edit.from != change.key) {
      out_ += R"(,"from":)";
      Bytes(edit.from);
    }
    if (edit.expired_through != 0) Add(R"(,"expired_through":{})", edit.expired_through);
    if (edit.length) Add(R"(,"length":{})", *edit.length);
    out_ += '}';
  }

  std::string& out_;
};

}  // namespace

void AppendJsonLines(const ChangeBatch& batch, std::string& out) {
  if (batch.kind != ChangeBatch::Kind::kWrite) {
    fmt::format_to(std::back_inserter(out), "{{\"event\":\"{}\",\"slot\":{},\"version\":{}{}}}\n",
                   batch.kind == ChangeBatch::Kind::kGap ? "gap" : "snapshot", batch.slot,
                   batch.version, batch.changes.empty() ? "" : R"(,"more":true)");
  }
  for (const Change& change : batch.changes) ChangeWriter(out).Line(batch, change);
}

}  // namespace gimbal
