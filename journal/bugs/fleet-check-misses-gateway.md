# The fleet check passed while a gateway needed the previous CA

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** `status` exited with 0 for a cluster file without a hospital's previous CA. Applying it cut off a gateway that had not been renewed.

**Cause.** `status` verifies the nodes by connecting to them. Of gateways it knew only what the servers report, which named no CA.

**Fix.** A server reports the key fingerprint of the CA that verified each gateway's connection, and `status` fails if its own file lists
the hospital without that CA. The field is optional, so servers of 0.2.0 show no such gateway. Neither does a gateway that is down.

**Failed attempt.** The check first came last, so an unready node hid it. A second tester (a model) found that.

**Rejected.** Reporting the whole chain: it needs kilobytes and a verification per gateway and server.

**Test.** `test_the_fleet_check_names_a_gateway_that_needs_the_previous_ca`.
