# A low connection limit left an upgraded pair without a session

**Found by.** An independent tester of the operator's tools (a model).

**How it showed.** With `max_connection_count = 400`, which worked in 0.1.0, `config check` passed and the pair served
nothing.

**Cause.** The link has 125 connections, and an organisation got a quarter of the limit.

**Fix.** A server reserves 512 connections for each operator's servers, outside the limit. Refusing the setting was the other
option, but the count depends on the partner's `link_rate_mbit_s`, which the check cannot see.

**Cost.** A server can have 1,024 more sockets than its limit, all from listed servers.

**Test.** `test_a_pair_serves_with_a_connection_limit_below_the_size_of_its_link` in `tests/test_operator_commands.py`, which
fails on 0.2.0.
