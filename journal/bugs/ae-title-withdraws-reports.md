# An AE title alone could withdraw reports

**Found by.** An independent reviewer of the manual and the code (a model).

**Symptom.** `config check` passed a listener outside loopback without client certificates. Any host that sent a listed AE title could
then send corrections and rejection notes.

**Cause.** The checks asked only for encryption, or for consent to cleartext.

**Fix.** Outside loopback the listener needs `dicom.client_ca_certificate` or `dicom.sender_addresses`, and otherwise stays closed. An unlisted
address is closed before DCMTK reads a byte, and is logged.

**Rejected.** Only client certificates: many modalities and PACS have no TLS. Host names in the list: DNS would become the credential.

**Cost.** A site without client certificates must list its senders before it upgrades.

**Tests.** `test_listener_accepts_only_the_listed_addresses`, `IpNetworkTest`, and `test_config_check_refuses_cleartext_dicom_and_missing_reports`,
whose two accepted listeners without a credential are now refused cases.
