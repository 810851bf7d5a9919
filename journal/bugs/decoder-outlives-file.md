# A decoder outlived its file

**Found by.** A review of the code (by a model).

**Symptom.** One process decoded many files, so a file that exploited it could read earlier scans and falsify later ones.

**Cause.** The processes were reused, since starting the program and loading DCMTK's dictionary is slow.

**Fix.** That process now parses nothing. It forks a sandboxed worker for each request, relays the bytes through a buffer that it wipes, and
kills the worker after the response. The worker never has the gateway's socket, on which it could wait for the next file. If a worker
dies, its parent ends in the same way, so the pool's protocol and errors are unchanged.

**Corrected after a review.** A reviewer (a model) saw that the pool would blame a file for the timeout of a suspended worker. Its parent now
ends with SIGKILL, which is a temporary error: see `test_suspended_worker_does_not_condemn_a_file`.

**Rejected.** Wiping the decoder's buffers, since an exploited one simply keeps the next files.

**Cost.** A fork, a seccomp filter, a copy of the file and fresh pages for each request, of which a DICOM file has at least two. Twice the processes.

**Test.** `test_gateway_isolation.py`: `test_no_decoder_outlives_its_file`. It now watches the processes with a seccomp filter, and not the
gateway's direct children.
