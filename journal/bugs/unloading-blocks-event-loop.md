# Unloading a version blocked the event loop

**Found by.** A tester (a model).

**How it showed.** `retire --force` of a version with a pool of 7.3 GiB stopped the leader's loop for 2.3 to 4 s. With `session_timeout_s = 1`, the session ended, and
accepted attempts of the new version failed.

**Cause.** Both servers wiped dropped bundles, unloaded weights and ended sessions on the loop.

**Fix.** Within a `BackgroundWiper::Scope`, a large secret array's destructor hands its storage to the wiper. That wipes 16 MiB at a time on one worker, so a scan's task waits
for milliseconds at most. A leader orders nothing that needs the memory which it has yet to wipe. The script's slowest scan then took 0.2 s.

Destroying the objects themselves on a worker would need a change at each owner, and a session's destructor must run on its loop.

**Cost.** A dropped bundle stays in memory for up to the seconds that the wiping takes. No object refers to it meanwhile, so it cannot be used. The leader does not know the follower's
backlog, which is about its own.

**Test.** `VersionLoaderTest.AWorkerWipesThePoolOfAnUnloadedVersion`, `BackgroundWiperTest`, and the script `unloading_blocks_event_loop`.
