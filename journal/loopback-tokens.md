# A token on loopback

**The problem.** A gateway on loopback needed no token, and the runbook started it so. Every user of that machine could read every score. The design
study found this by reading the defaults.

**The rule.** HTTP needs a token or a client certificate, unless all servers have loopback addresses. Then one machine has both shares of every scan anyway.
The configuration is refused at a start, a reload and `config check`.

| Option | Result |
|---|---|
| A warning, or a key that allows anonymous clients | Leaves the leak in every stored configuration, or in each that copies the key |
| Generate a token at the first start | The gateway runs, but its clients get 401, and nothing tells the operator before the restart |
| Refuse the configuration | Chosen. `config check` names the key before the upgrade. The gateway's DICOM listener also stays down until it is set |

**Wrong guess.** I expected a reload to need a check at run time. It reads the whole configuration again, and so is refused. Only a signed pair update changes the
servers without that, so the listener follows the present pairs, which the gateway reads every 100 ms.

**Cost.** A fleet's gateways on loopback were anonymous for `twinfer load`, which now has `--token-file`.

**Tests.** `tests/test_loopback_tokens.py`.
