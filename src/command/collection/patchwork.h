#pragma once

// A large collection, pieced together after a loss from copies that each lack some pages, and from
// backups. A copy shows what some spans of names held as of its version, and each name is taken
// from the newest source that shows it. See journal/bugs/bug-a-salvage-can-hide-a-better-backup.md.

#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "command/collection/parts.h"

namespace gimbal::collection {

class Patchwork {
 public:
  // Each is the newest that one copy has, as stored, and empty if it was freed.
  using PagesOfACopy = std::map<PageNumber, std::string_view>;

  // Of the collection's newest head.
  Patchwork(Kind kind, Version version, WallMs deadline)
      : kind_(kind), version_(version), deadline_(deadline) {}

  void AddCopy(const PagesOfACopy& pages, Version version);
  // After all that is known to be of this collection. What the key held before this version was
  // another value, which may only fill what no copy shows.
  void NoteNamedAt(Version version);
  // One key's records as a file has them. A value of another kind adds nothing.
  void AddSaved(std::span<const Record> records);

  // After the last source of all, since it is a guess that a newer one would make needless.
  void DropWhatWasPopped();
  // Whether every span is shown by some source.
  bool IsWhole() const;

  // Gives the parts. If any span is older than the head, notes of the spans' versions come first,
  // under the same key in KeySpace::kPage.
  void Write(const Key& key, PartWriter::Output output);

 private:
  // Of keys in the tree by name. An empty `to` is no bound.
  struct Span {
    std::string from;
    std::string to;
  };
  // A page that a copy lacks, and how many elements its parent says that it has.
  struct Hole {
    Span span;
    size_t count = 0;
  };
  struct Payload {
    std::string bytes;
    PageNumber leaf{};
  };
  struct Layer {
    // Each holds up to the next. Version 0 means that nothing is known.
    std::map<std::string, Version, std::less<>> versions{{"", Version{}}};
    std::map<std::string, Payload, std::less<>> elements;
    std::vector<Hole> holes;
    // Where each page begins.
    std::map<PageNumber, std::string> places;

    Version VersionAt(std::string_view key) const;
    void Cover(const Span& span, Version version);
  };
  class Walk;

  Layout layout() const { return LayoutOf(kind_, /*may_have_deadlines=*/true); }
  void Add(Layer layer, Version version);
  void DropWhatCannotFitIn(const Hole& hole, bool is_an_end);
  bool MayHaveLostALeaf(const Hole& hole) const;
  void WriteNotes(const Key& key, PartWriter::Output output) const;
  static void ReadNote(std::string_view note, Layer& layer);

  const Kind kind_;
  const Version version_;
  const WallMs deadline_;
  // Its holes, like the freed pages, are only those as of `version_`.
  Layer all_;
  std::set<PageNumber> freed_;
};

// Each of `saved` is what one file has of the same key. Gives the newest, as a cluster can load it.
// `tagged` has what the files have of the slot's collections under any key, by Tag::collection.
// Returns false if that is a collection of which some span is in no file.
using TaggedRecords = std::multimap<uint64_t, std::span<const Record>>;
bool JoinSaved(std::span<const std::vector<Record>> saved, PartWriter::Output output,
               const TaggedRecords& tagged = {});

}  // namespace gimbal::collection
