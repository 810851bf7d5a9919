// The SqlConnection to PostgreSQL. See journal/shared-spool.md.
//
// - An advisory lock makes transactions serial. The server ends the session of a client that stalls while it holds it.
// - A commit waits for the synchronous standby, if the server has one. A cancelled wait is an error. If another
//   replication client may have acknowledged it, a standby among the URL's hosts must confirm that it has the commit.
// - Every wait has a timeout. After any error, the next transaction connects again, first to the URL's next host, since
//   a former primary may still accept connections.
// - Statements are pipelined, so only a query and the commit cost a round trip.
#pragma once

#include <memory>

#include "storage/sql_connection.h"

namespace twinfer::storage {

// `url` is a libpq URL or connection string. Checks its syntax, and connects only at the first transaction. A failure
// of the server's disk is kIoFailure, and other failures are kUnavailable. No message contains the password.
Result<std::unique_ptr<SqlConnection>> create_postgres_connection(const std::string& url);

}  // namespace twinfer::storage
