#include "gateway/spool/queue_table.h"

namespace twinfer::gateway {

QueueKey get_queue_key(Transaction& transaction, const wire::SpooledRequest& stored) {
  return {stored.priority(), stored.version_id(),
          transaction.get_key().compute_keyed_digest("sender:" + stored.sender_digest())};
}

// Negative changes wrap around, and are bound as negative integers.
void adjust_queue(Transaction& transaction, const QueueKey& key, int64_t sign, uint64_t byte_count,
                  uint64_t event_number) {
  transaction.execute_statement("INSERT INTO queues VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7)",
                                {transaction.get_state().queue_revision(), key.priority, key.version_id, key.sender,
                                 uint64_t(sign), uint64_t(sign) * byte_count, event_number});
}

std::vector<Queue> list_queues(Transaction& transaction) {
  std::vector<Queue> queues;
  for (const SqlRow& row : transaction.query_rows(
           "SELECT priority, version_id, sender, CAST(sum(request_count) AS BIGINT), CAST(sum(byte_count) AS BIGINT), "
           "min(min_number) FROM queues WHERE revision = ?1 GROUP BY priority, version_id, sender "
           "HAVING sum(request_count) > 0",
           {transaction.get_state().queue_revision()})) {
    queues.push_back({{row[0].integer, row[1].bytes, row[2].bytes}, row[3].integer, row[4].integer, row[5].integer});
  }
  return queues;
}

std::vector<std::string> list_oldest_ids(Transaction& transaction) {
  const std::vector<Queue> queues = list_queues(transaction);
  std::vector<SqlRows> results(queues.size());
  for (size_t index = 0; index < queues.size(); ++index) {
    const QueueKey& key = queues[index].key;
    transaction.send_query(
        results[index], fmt::format("SELECT request_id FROM pending WHERE {} ORDER BY number LIMIT 1", kQueueCondition),
        {key.priority, key.version_id, key.sender, queues[index].min_number});
  }
  return transaction.receive_ids(results);
}

void compact_queues(Transaction& transaction) {
  const uint64_t revision = transaction.get_state().queue_revision();
  for (const auto& [key, request_count, byte_count, min_number] : list_queues(transaction)) {
    transaction.execute_statement(
        fmt::format("INSERT INTO queues VALUES (?5, ?1, ?2, ?3, ?6, ?7, "
                    "coalesce((SELECT number FROM pending WHERE {} ORDER BY number LIMIT 1), 0))",
                    kQueueCondition),
        {key.priority, key.version_id, key.sender, min_number, revision + 1, request_count, byte_count});
  }
  transaction.execute_statement("DELETE FROM queues WHERE revision = ?1", {revision});
  transaction.get_mutable_state().set_queue_revision(revision + 1);
}

void rebuild_queues(Transaction& transaction) {
  transaction.execute_statement("DELETE FROM queues");
  transaction.execute_statement(
      "INSERT INTO queues SELECT ?1, priority, version_id, sender, count(*), sum(byte_count), min(number) FROM pending "
      "GROUP BY priority, version_id, sender",
      {transaction.get_state().queue_revision()});
}

}  // namespace twinfer::gateway
