// The process's time zone, as the C library defines it. absl::LocalTimeZone() reads a POSIX rule in TZ as UTC.
#pragma once

#include <absl/time/time.h>

#include <ctime>

namespace twinfer {

// A zone with the fixed offset that applies at `time`.
inline absl::TimeZone get_local_offset(absl::Time time) {
  const std::time_t seconds = absl::ToTimeT(time);
  std::tm fields = {};
  localtime_r(&seconds, &fields);
  return absl::FixedTimeZone(int(fields.tm_gmtoff));
}

inline absl::Time convert_local_time(absl::CivilSecond time) {
  std::tm fields = absl::ToTM(absl::FromCivil(time, absl::UTCTimeZone()), absl::UTCTimeZone());
  fields.tm_isdst = -1;
  return absl::FromTimeT(std::mktime(&fields));
}

}  // namespace twinfer
