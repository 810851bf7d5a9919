#include "imaging/dicom/terms.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <glib.h>

#include <algorithm>
#include <map>
#include <memory>
#include <utility>

namespace twinfer::imaging {
namespace {

constexpr size_t kMaxCompoundLength = 64;

// Codes and compound terms, without punctuation, and the words that they stand for.
using Synonyms = std::map<std::string, std::string_view>;

const Synonyms kBodyPartSynonyms = {{"TD3000", "CHEST THORAX"},
                                    {"51185008", "CHEST THORAX"},
                                    {"816094009", "CHEST THORAX"},
                                    {"TD3200", "CHEST THORAX"},
                                    {"43799004", "CHEST THORAX"},
                                    {"T28000", "LUNG"},
                                    {"39607008", "LUNG"},
                                    {"RFAB55", "CHEST ABDOMEN"},
                                    {"416550000", "CHEST ABDOMEN"},
                                    {"RFAB56", "CHEST ABDOMEN PELVIS"},
                                    {"416775004", "CHEST ABDOMEN PELVIS"},
                                    {"RFAB52", "NECK CHEST"},
                                    {"417437006", "NECK CHEST"},
                                    {"RFAB53", "NECK CHEST ABDOMEN"},
                                    {"416152001", "NECK CHEST ABDOMEN"},
                                    {"RFAB54", "NECK CHEST ABDOMEN PELVIS"},
                                    {"416319003", "NECK CHEST ABDOMEN PELVIS"},
                                    {"CHESTABDPELVIS", "CHEST ABDOMEN PELVIS"},
                                    {"NECKCHESTABDPELV", "NECK CHEST ABDOMEN PELVIS"},
                                    {"CXR", "CHEST"},
                                    {"LUNGS", "LUNG"},
                                    {"LUNGE", "LUNG"},
                                    {"TORAX", "THORAX"},
                                    {"TORACE", "THORAX"}};

// The codes of the other common parts.
const std::map<std::string, TermSet> kBodyPartCodes = {
    {"ABDOMEN", {"818981001", "TD4000", "113345001"}},
    {"ABDOMEN PELVIS", {"818982008"}},
    {"ANKLE", {"70258002", "T15750"}},
    {"ARM", {"40983000", "TD8200", "53120007", "TD8000"}},
    {"BREAST", {"76752008", "T04000"}},
    {"CLAVICLE", {"51299004", "T12310"}},
    {"CSPINE", {"122494005", "T11501"}},
    {"ELBOW", {"16953009", "T15430"}},
    {"EXTREMITY", {"66019005", "TD0300"}},
    {"FEMUR", {"71341001", "T12710"}},
    {"FINGER", {"7569003", "TD8800"}},
    {"FOOT", {"56459004", "TD9700"}},
    {"FOREARM", {"14975008", "TD8500"}},
    {"HAND", {"85562004", "TD8700"}},
    {"HEAD", {"69536005", "TD1100"}},
    {"HEAD NECK", {"774007", "TD1000"}},
    {"HIP", {"29836001", "TD2500", "24136001", "T15710"}},
    {"HUMERUS", {"85050009", "T12410"}},
    {"JAW", {"661005", "TD1213"}},
    {"KNEE", {"72696002", "TD9200"}},
    {"LEG", {"30021000", "TD9400", "61685007", "TD9000"}},
    {"LSPINE", {"122496007", "T11503"}},
    {"NECK", {"45048000", "TD1600"}},
    {"PELVIS", {"816092008", "TD6000", "12921003"}},
    {"SHOULDER", {"16982005", "TD2220"}},
    {"SKULL", {"89546000", "T11100"}},
    {"SPINE", {"421060004", "TD04FF", "1217257000", "1217256009", "1217253001"}},
    {"THIGH", {"68367000", "TD9100"}},
    {"TOE", {"29707007", "TD9800"}},
    {"TSPINE", {"122495006", "T11502"}},
    {"WRIST", {"74670003", "T15460"}}};

const TermSet kKnownBodyParts = {
    "ABDOMEN", "ANKLE", "ARM",     "BRAIN",    "BREAST", "CHEST", "CLAVICLE", "CSPINE", "ELBOW", "EXTREMITY", "FEMUR",
    "FINGER",  "FOOT",  "FOREARM", "HAND",     "HEAD",   "HIP",   "HUMERUS",  "JAW",    "KNEE",  "LEG",       "LSPINE",
    "LUNG",    "NECK",  "PELVIS",  "SHOULDER", "SKULL",  "SPINE", "THIGH",    "THORAX", "TOE",   "TSPINE",    "WRIST"};

// The other words that devices join to a body part without a separator.
const TermSet kQualifiers = {"ABD",     "AP",       "CXR",    "ERECT",    "FRONTAL", "LAO",     "LEFT", "LPO", "LT",
                             "MOBILE",  "PA",       "PORT",   "PORTABLE", "RAO",     "RIGHT",   "RPO",  "RT",  "RX",
                             "SITTING", "STANDING", "SUPINE", "TORACE",   "TORAX",   "UPRIGHT", "XR",   "XRAY"};
// Likewise. L or R may precede or follow these.
const TermSet kSidedQualifiers = {"CROSSTABLE", "DECUB",  "LAT",    "LATERAL", "LATERALE", "OBL",
                                  "OBLIQUE",    "PERFIL", "PROFIL", "SEITL",   "SEITLICH", "XTABLE"};

const Synonyms kViewSynonyms = {{"R10206", "AP"},
                                {"399348003", "AP"},
                                {"R40888", "PA"},
                                {"272479007", "PA"},
                                {"R10202", "FRONTAL"},
                                {"399033003", "FRONTAL"},
                                {"R10236", "LL"},
                                {"399173006", "LL"},
                                {"R10232", "RL"},
                                {"399198007", "RL"},
                                {"R102CD", "LATERAL"},
                                {"399067008", "LATERAL"},
                                {"R10224", "LATERAL"},
                                {"399260004", "LATERAL"},
                                {"R10228", "LATERAL"},
                                {"399352003", "LATERAL"},
                                {"R10208", "OBLIQUE"},
                                {"399312000", "OBLIQUE"},
                                {"R10216", "OBLIQUE"},
                                {"399059000", "OBLIQUE"},
                                {"R10204", "OBLIQUE"},
                                {"399160007", "OBLIQUE"},
                                {"R102C1", "OBLIQUE"},
                                {"399182000", "OBLIQUE"},
                                {"R10210", "RPO"},
                                {"399038007", "RPO"},
                                {"R10212", "LPO"},
                                {"399006002", "LPO"},
                                {"R40985", "RAO"},
                                {"399356000", "RAO"},
                                {"R10220", "LAO"},
                                {"399135007", "LAO"},
                                {"R10234", "RLO"},
                                {"399236003", "RLO"},
                                {"R10238", "LLO"},
                                {"399184004", "LLO"},
                                // Patient Position, and the postures of PS3.16 CID 20.
                                {"HFDL", "LLD"},
                                {"FFDL", "LLD"},
                                {"HFDR", "RLD"},
                                {"FFDR", "RLD"},
                                {"F10319", "LLD"},
                                {"102536004", "LLD"},
                                {"F10317", "RLD"},
                                {"102535000", "RLD"},
                                {"F10318", "DECUB"},
                                {"32185000", "DECUB"}};

// As normalize_words() gives them. These lists are frozen: an unlisted word is no evidence of a view, and a hospital
// approves its own descriptions. A frontal word only keeps "frontal and lateral" from contradicting a coded view.
constexpr const char* kFrontalPhrases =
    "FRONTAL,FRONTALE,FRONTAAL,FRONT,FACE,FRENTE,ПРЯМАЯ,ПРЯМОИ,ПРЯМ,ПРЯМА,ФАС,THANG,"
    "ПЕРЕДНЯЯ,ЗАДНЯЯ,ZADOPREDNI,PREDOZADNI,TYLNO PRZEDNIE,PRZEDNIO TYLNE,ACHTER VOORWAARTS,VOOR ACHTERWAARTS,"
    "ARKA ON,ON ARKA,后 前,後 前,前 后,前 後,후 전,전 후,"
    "POSTERO ANTERIORE,ANTERO POSTERIORE,POSTERO ANTERIEUR,ANTERO POSTERIEUR,DV,VD,ФРОНТАЛЬНАЯ,"
    "FRONTALAND,FACEET,FRENTEY,OTSE,OTSEVAADE,TIESINE,PRIEKINE,TAISNA,TIESA,DEPAN,ЛИЦЕВА,امامي,امامية,קדמי,"
    "正 面,正 位,正 側,正 侧,정 면,정 측";
constexpr const char* kLateralPhrases =
    "CHESTLL,CHESTRL,THORAXLL,THORAXRL,TORACELL,"
    "LTLAT,RTLAT,LLATERAL,RLATERAL,LTLATERAL,RTLATERAL,XTABLE,XTBL,CROSSTABLE,CROSS TABLE,"
    "LATERAL,LAT,LATL,LLAT,RLAT,LL,RL,LATERALE,LATERAAL,LATERALIS,LATERALNA,LATERAALI,LATEROLATERAL,LATEROLATERALE,"
    "SIDE VIEW,SEITLICH,SEITLICHE,SEITL,SEITBILD,PROFIL,PERFIL,DWARS,ZIJDELINGS,"
    "BOCZNE,BOCZNA,BOCZNY,BOK,BOCNI,BOCNA,BOCNY,OLDALIRANYU,БОКОВАЯ,БОКОВОИ,БОК,БІЧНА,ΠΛΑΓΙΑ,NGHIENG,"
    "側 面,側 位,侧 面,侧 位,正 側,正 侧,측 면";
constexpr const char* kDecubitusPhrases =
    "DECUB,DECUBS,LLD,RLD,SEITENLAGE,LINKSSEITENLAGE,RECHTSSEITENLAGE,DECUBITO LAT,DECUBITO LATERAL,DECUBITO LATERALE,"
    "側 臥,侧 卧,デ ク ビ タ ス,측 와 위";
constexpr const char* kObliquePhrases =
    "OBLIQUE,OBL,LAO,RAO,LPO,RPO,LLO,RLO,OBLICUA,OBLIQUA,SCHRAG,SCHRAEG,КОСАЯ,斜 位";

std::string remove_punctuation(std::string_view text) {
  std::string compact = absl::AsciiStrToUpper(std::string(text));
  std::erase_if(compact, [](unsigned char character) { return !absl::ascii_isalnum(character); });
  return compact;
}

std::vector<std::string> split_text(const std::string& text, char separator) {
  return absl::StrSplit(text, separator, absl::SkipEmpty());
}

// `part` if it is a body part or a qualifier, without the side's letter of LATR or LDECUB. Otherwise empty.
std::string parse_compound_part(const std::string& part) {
  if (kKnownBodyParts.contains(part) || kQualifiers.contains(part) || kSidedQualifiers.contains(part)) {
    return part;
  }
  for (const auto& [side, stem] :
       {std::pair(part.front(), part.substr(1)), {part.back(), part.substr(0, part.size() - 1)}}) {
    // The R of RXTABLE belongs to RX.
    if ((side == 'L' || side == 'R') && kSidedQualifiers.contains(stem) && !part.starts_with("RX")) {
      return stem;
    }
  }
  return "";
}

// The body parts and qualifiers of which all of `word` consists, as in CHESTLAT, each followed by a space. Empty if it
// has any other part, as BILATERAL has.
std::string split_compound_word(const std::string& word) {
  if (word.size() > kMaxCompoundLength) {
    return "";
  }
  // By the suffix's offset. Its first part is the longest one after which the rest can be split.
  std::vector<std::string> suffix_parts(word.size() + 1);
  for (size_t begin = word.size(); begin-- > 0;) {
    for (size_t end = word.size(); end > begin && suffix_parts[begin].empty(); --end) {
      if (end < word.size() && suffix_parts[end].empty()) {
        continue;
      }
      if (const std::string part = parse_compound_part(word.substr(begin, end - begin)); !part.empty()) {
        suffix_parts[begin].append(part).append(" ").append(suffix_parts[end]);
      }
    }
  }
  return suffix_parts[0];
}

// `text` with a space at each change of case that starts a word: "RoutinePAwLat" gives "Routine PA w Lat". "BiLateral"
// stays one word.
std::string split_camel_case(std::string_view text) {
  std::string words;
  std::string capitals;  // The upper-case letters directly before `index`.
  for (size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (absl::ascii_isupper(character) && index > 0 && absl::ascii_islower(text[index - 1])) {
      words += ' ';
    } else if (absl::ascii_islower(character) && capitals.size() > 1) {
      // The last capital starts the next word in "PALat" and "LATLeft", but not in "PAand" or after a lobe's RLL or
      // LLL.
      const bool is_whole_word = capitals == "RLL" || capitals == "LLL" ||
                                 (!split_compound_word(capitals).empty() &&
                                  split_compound_word(capitals.substr(0, capitals.size() - 1)).empty());
      words.insert(words.size() - (is_whole_word ? 0 : 1), 1, ' ');
    }
    words += character;
    capitals = absl::ascii_isupper(character) ? std::move(capitals) + character : "";
  }
  return absl::StrReplaceAll(words, {{"Bi L", "BiL"}, {"bi L", "biL"}, {"BI L", "BIL"}, {"Uni L", "UniL"}});
}

// The words of all values of `text`, followed by their parts, and by the synonyms of its values and words.
std::string expand_synonyms(std::string_view text, const Synonyms& synonyms) {
  std::string words = normalize_words(text);
  for (const std::string& word : split_text(words, ' ')) {
    words += split_compound_word(word);
  }
  std::vector<std::string> keys = split_text(words, ' ');
  std::ranges::transform(split_text(std::string(text), '\\'), std::back_inserter(keys), remove_punctuation);
  for (const std::string& key : keys) {
    if (const auto synonym = synonyms.find(key); synonym != synonyms.end()) {
      words.append(synonym->second).append(" ");
    }
  }
  return words;
}

bool contains_listed_phrase(std::string_view words, const char* phrases) {
  return std::ranges::any_of(split_text(phrases, ','),
                             [&](const std::string& phrase) { return contains_phrase(words, {phrase}); });
}

// With the members that `words` name, or all if they name none.
NamedView select_named_view(std::string_view words, const char* family, const TermSet& members) {
  NamedView view = {family};
  std::ranges::copy_if(members, std::inserter(view.members, view.members.end()),
                       [&](const std::string& member) { return contains_phrase(words, {member}); });
  return view.members.empty() ? NamedView{family, members} : view;
}

// In upper case, without accents, and with full-width letters as ordinary ones. An invalid byte becomes U+FFFD.
std::u32string fold_characters(std::string_view text) {
  using GlibString = std::unique_ptr<char, decltype(&g_free)>;
  const GlibString valid(g_utf8_make_valid(std::string(text).c_str(), std::ssize(text)), g_free);
  const GlibString composed(g_utf8_normalize(valid.get(), -1, G_NORMALIZE_NFKC), g_free);
  std::u32string characters;
  for (const char* next = composed.get(); *next != '\0'; next = g_utf8_find_next_char(next, nullptr)) {
    gunichar character = g_utf8_get_char(next);
    if (g_unichar_iswide(character) == 0) {
      g_unichar_fully_decompose(character, /*compat=*/0, &character, 1);
    }
    if (g_unichar_ismark(character) == 0) {
      characters += static_cast<char32_t>(g_unichar_toupper(character));
    }
  }
  return characters;
}

// Unlike decode_utf8_or_latin1(), this needs no iconv module, which a decoder process cannot load.
std::string convert_latin1_to_utf8(std::string_view text) {
  std::string converted;
  for (const unsigned char character : text) {
    std::array<char, 6> bytes{};
    converted.append(bytes.data(), g_unichar_to_utf8(character, bytes.data()));
  }
  return converted;
}

std::vector<NamedView> list_views_of_words(std::string_view text) {
  // The French "décubitus dorsal" means supine.
  std::string words = absl::StrReplaceAll(expand_synonyms(text, kViewSynonyms), {{"DECUBITUS DORSAL ", " "},
                                                                                 {"DECUBITUSDORSAL", " "},
                                                                                 {" IN FRONT ", " "},
                                                                                 {" P A ", " PA "},
                                                                                 {" A P ", " AP "},
                                                                                 {" L L ", " LL "}});
  // `words` has no digits, so it cannot tell "X-table" from the cassette size in "14x17 table".
  if (remove_punctuation(text).find("XTABLE") != std::string::npos) {
    absl::StrReplaceAll({{" X TABLE ", " XTABLE "}}, &words);
  }
  if (words.find("DECUBITUS") != std::string::npos || contains_listed_phrase(words, kDecubitusPhrases)) {
    return {select_named_view(words, "DECUBITUS", {"LLD", "RLD"})};
  }
  if (contains_listed_phrase(words, kObliquePhrases)) {
    return {select_named_view(words, "OBLIQUE", {"LAO", "RAO", "LPO", "RPO", "LLO", "RLO"})};
  }
  std::vector<NamedView> views;
  if (contains_phrase(words, {"AP", "ANTEROPOSTERIOR", "ANTERO POSTERIOR", "ANTERIOR POSTERIOR"})) {
    views.push_back({"FRONTAL", {"AP"}});
  }
  if (contains_phrase(words, {"PA", "POSTEROANTERIOR", "POSTERO ANTERIOR", "POSTERIOR ANTERIOR"})) {
    views.push_back({"FRONTAL", {"PA"}});
  }
  if (views.empty() && contains_listed_phrase(words, kFrontalPhrases)) {
    views.push_back({"FRONTAL", {"AP", "PA"}});
  }
  if (contains_listed_phrase(words, kLateralPhrases)) {
    views.push_back(select_named_view(words, "LATERAL", {"LL", "RL"}));
  }
  return views;
}

}  // namespace

std::string normalize_words(std::string_view text) {
  const std::u32string characters = U"  " + fold_characters(text) + U"  ";
  const auto is_letter = [&](size_t index) { return g_unichar_isalpha(characters[index]) != 0; };
  const auto continues_word = [&](size_t index) {
    return is_letter(index - 1) && is_letter(index) && g_unichar_iswide(characters[index]) == 0 &&
           g_unichar_get_script(characters[index - 1]) == g_unichar_get_script(characters[index]);
  };
  const auto is_initial = [&](size_t index) {
    return characters[index] >= 'A' && characters[index] <= 'Z' && !continues_word(index) && !continues_word(index + 1);
  };
  std::string words;
  size_t word_length = 0;
  for (size_t index = 2; index < characters.size(); ++index) {
    if (!is_letter(index)) {
      continue;
    }
    // The period of "p.a." does not end a word, but that of "L.Lateral" does.
    const bool is_abbreviation =
        word_length == 1 && is_initial(index - 2) && characters[index - 1] == '.' && is_initial(index);
    if (!is_abbreviation && !continues_word(index)) {
      words += ' ';
      word_length = 0;
    }
    std::array<char, 6> bytes{};
    words.append(bytes.data(), g_unichar_to_utf8(characters[index], bytes.data()));
    ++word_length;
  }
  return words + ' ';
}

bool contains_phrase(std::string_view words, std::initializer_list<std::string_view> phrases) {
  return std::ranges::any_of(
      phrases, [&](std::string_view phrase) { return words.find(fmt::format(" {} ", phrase)) != words.npos; });
}

bool contains_any_term(const TermSet& allowed, const TermSet& terms) {
  return std::ranges::any_of(allowed, [&](const std::string& term) {
    return term == kAnyTerm ||
           (!term.empty() && std::ranges::count(terms, remove_punctuation(term), remove_punctuation));
  });
}

TermSet list_body_parts(std::string_view value) {
  TermSet terms;
  std::ranges::transform(split_text(std::string(value), '\\'), std::inserter(terms, terms.end()), remove_punctuation);
  std::string words = expand_synonyms(value, kBodyPartSynonyms);
  if (!value.empty() && g_utf8_validate(value.data(), std::ssize(value), nullptr) == 0) {
    words += expand_synonyms(convert_latin1_to_utf8(value), kBodyPartSynonyms);
  }
  for (const auto& [body_parts, codes] : kBodyPartCodes) {
    words += contains_any_term(codes, terms) ? body_parts + ' ' : "";
  }
  // In "THORAX SPINE", the other word only locates the spine.
  if (contains_phrase(words, {"SPINE"})) {
    terms.insert("SPINE");
  } else {
    std::ranges::move(split_text(words, ' '), std::inserter(terms, terms.end()));
  }
  return terms;
}

bool has_known_body_part(const TermSet& terms) { return contains_any_term(kKnownBodyParts, terms); }

std::vector<NamedView> list_views(std::string_view text) {
  // A change of case may also be a typing error, as in "LAteral", so it counts only if it reveals a further view.
  std::vector<NamedView> views = list_views_of_words(text);
  std::vector<NamedView> separated_views = list_views_of_words(split_camel_case(text));
  const auto get_rank = [](const std::vector<NamedView>& list) {
    return std::pair(!list.empty() && (list[0].family == "DECUBITUS" || list[0].family == "OBLIQUE"), list.size());
  };
  return get_rank(separated_views) > get_rank(views) ? separated_views : views;
}

bool has_only_frontal_words(std::string_view text) {
  static const TermSet kWords = {"CHEST",   "THORAX", "TORAX",   "CXR",     "XR",   "PA",     "AP",
                                 "FRONTAL", "VIEW",   "ERECT",   "UPRIGHT", "SEMI", "SUPINE", "PORTABLE",
                                 "PORT",    "MOBILE", "BEDSIDE", "ADULT",   "GRID"};
  // normalize_words() omits digits, symbols and undecodable bytes, which may stand for a further view.
  const auto is_letter_or_separator = [](char32_t character) {
    return character < 128 && (absl::ascii_isalpha(character) || absl::ascii_ispunct(character) || character == ' ');
  };
  return std::ranges::all_of(fold_characters(text), is_letter_or_separator) &&
         std::ranges::all_of(split_text(normalize_words(text), ' '),
                             [](const std::string& word) { return kWords.contains(word); });
}

bool is_unspecified_view(std::string_view view_position) {
  static const TermSet kWords = {"UNKNOWN", "UNK",   "UNSPECIFIED", "UNDEFINED", "NONE",    "NA",
                                 "SUPINE",  "ERECT", "SEMI",        "SEMIERECT", "UPRIGHT", "STANDING",
                                 "SITTING", "PORT",  "PORTABLE",    "MOBILE",    "BEDSIDE"};
  const std::vector<std::string> words = split_text(normalize_words(view_position), ' ');
  return kWords.contains(remove_punctuation(view_position)) ||
         (!words.empty() && std::ranges::all_of(words, [](const std::string& word) { return kWords.contains(word); }));
}

std::optional<PatientDirections> parse_patient_orientation(std::string_view value) {
  const std::vector<std::string> values = split_text(std::string(value), '\\');
  if (values.size() != 2) {
    return std::nullopt;
  }
  // The first letter of a value is its principal direction.
  constexpr std::string_view kDirections = "LRHFAP";
  const size_t along_row = kDirections.find(remove_punctuation(values[0])[0]);
  const size_t along_column = kDirections.find(remove_punctuation(values[1])[0]);
  if (std::max(along_row, along_column) == kDirections.npos || along_row / 2 == along_column / 2) {
    return std::nullopt;
  }
  return PatientDirections{kDirections[along_row], kDirections[along_column]};
}

}  // namespace twinfer::imaging
