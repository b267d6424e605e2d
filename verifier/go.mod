module auditlog/verifier

go 1.19
