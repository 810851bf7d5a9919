// HTTP requests and responses, without the HTTP library's headers.
#pragma once

#include <map>
#include <optional>
#include <string>

namespace twinfer::transport {

struct HttpRequestHead {
  std::string method;
  std::string path;                                    // Percent-decoded.
  std::multimap<std::string, std::string> parameters;  // Of the query, percent-decoded.
  std::map<std::string, std::string> headers;          // Names in lower case. Repeated headers are joined with ", ".
  std::optional<size_t> content_length;
  std::string peer_address;      // Without the port.
  std::string certificate_name;  // The common name of the client's verified certificate, if any.

  // Sets `path` and `parameters` from a request target.
  void set_target(std::string_view target);
  // Empty if absent.
  std::string get_header(std::string_view name) const;
  // The first value, or empty.
  std::string get_parameter(const std::string& name) const;
};

struct HttpResponse {
  int status = 200;
  std::string content_type;
  std::string body;
  std::map<std::string, std::string> headers;
};

}  // namespace twinfer::transport
