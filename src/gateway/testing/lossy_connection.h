#pragma once

#include <atomic>

#include "storage/sql_connection.h"

namespace twinfer::gateway::testing {

// While `loses_next_response` is set, the next transaction clears it, commits, and returns kUnavailable.
// `observe_commit` runs between each commit and its response.
class LossyConnection final : public storage::SqlConnection {
 public:
  LossyConnection(
      std::unique_ptr<SqlConnection> connection, std::atomic<bool>& loses_next_response, Body observe_commit = [] {})
      : connection_(std::move(connection)),
        loses_next_response_(loses_next_response),
        observe_commit_(std::move(observe_commit)) {}

  Status run_transaction(const storage::TransactionOptions& options, const Body& body) override {
    TWINFER_RETURN_IF_ERROR(connection_->run_transaction(options, body));
    observe_commit_();
    return loses_next_response_.exchange(false) ? Error{ErrorCode::kUnavailable, "the response is lost"} : Status();
  }
  std::unique_ptr<SqlConnection> create_sibling() const override {
    return std::make_unique<LossyConnection>(connection_->create_sibling(), loses_next_response_, observe_commit_);
  }

  bool is_shared() const override { return connection_->is_shared(); }
  Status run_read(const Body& body) override { return connection_->run_read(body); }
  void send_statement(const std::string& sql, storage::SqlParameters parameters, storage::SqlRows* rows) override {
    connection_->send_statement(sql, parameters, rows);
  }
  void receive_rows() override { connection_->receive_rows(); }
  bool has_table(std::string_view name) override { return connection_->has_table(name); }
  std::string read_storage_identity(std::string_view name) override { return connection_->read_storage_identity(name); }
  std::chrono::microseconds read_unix_time() override { return connection_->read_unix_time(); }
  bool is_replicated() override { return connection_->is_replicated(); }

 private:
  const std::unique_ptr<SqlConnection> connection_;
  std::atomic<bool>& loses_next_response_;
  const Body observe_commit_;
};

}  // namespace twinfer::gateway::testing
