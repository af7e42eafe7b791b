# What the archiver assumed of S3 and its SDK

**Found by** a model that read the code beside the SDK's source and S3's reference. Each was then shown with a real host and archiver, on SeaweedFS behind a proxy that dealt the faults and stood in for STS and SSO. Amazon's own services were not tried.

| Case | 0.4.1 | Now | Fix |
|---|---|---|---|
| A pod's role, a profile's role, an SSO login | No credentials | Work | The SDK's `sts`, `sso` and `ssooidc` modules, 1.3 MB |
| `AWS_DEFAULT_REGION` | No region | Works | It is passed on, below `AWS_REGION` |
| A profile's `endpoint_url` | The bucket's name was looked up as a host | Works | The style of address follows the endpoint that the SDK has resolved, and not our own reading of three settings |
| 409 as the label is made | The archiver exits | Runs | The SDK repeats it |
| An upload's answer is lost | "Another archiver has it", and the next save was archived after 19 s | No rival, 4 s | Each file carries a random name for its upload, which is read back after a 412 |
| An upload stops being read | Nothing archived in 90 s | 13 s | Below |

## The time limit

| Design | Verdict |
|---|---|
| The SDK's limit for an attempt | It must suit 4 GiB on the slowest link, or grow with the size, and then a large batch still stalls for minutes. Not built |
| **A limit on standing still** | Built. Each request runs in a virtual thread, which is interrupted after 10 s in which no more of the body was taken. It is made again with 20 s and then 40 s, since a slow link empties the socket's buffer unseen |

An abandoned try may still be reading its file, so each stream now has a position of its own. With the shared one it could have spoilt the next try's bytes.

If all tries fail, the file may be there all the same. The archiver's next try then finds the name taken, and goes on from the archive without standing by. Dropping the batch at every failure was written first, and taken out: with a full disk it would pull 64 MiB from the hosts again every 2 s.

A folder on a network file system that hangs has no limit, since Java cannot end that wait.

**Test.** `S3BucketTest`.
