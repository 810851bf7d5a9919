# A publication that one server refuses stops the pair

**Found by** an independent tester of the core (a model), and one of the model lifecycle.

**Symptom.** The follower refused a version that the leader, with a higher limit, stored. The active version was then refused,
also after restarts.

**Cause.** The leader charged its own stored versions to both servers. It did the same with its workers' memory.

**Fix.** The follower reports its models' bytes in its heartbeat and its workers in its hello, in peer protocol 2. With an older
follower, the leader still assumes its own values.

**Test.** `PublicationThatOnlyOneServerStoresLeavesTheActiveVersionInService` and `FollowerIsNotChargedForTheLeadersWorkers`.
