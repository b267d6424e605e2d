openapi: 3.0.3
info:
  title: auditlog gateway
  version: "1"
  description: >-
    A 2xx answer to an append means that the entries are saved, and carries their verified receipts.
    429 and 503 are temporary and have Retry-After. Request bodies may use Content-Encoding gzip.
    Every GET path also takes HEAD.
servers:
  - url: /
security:
  - bearer: []
  - basic: []
paths:
  /v1/entries:
    post:
      operationId: appendEntry
      summary: Appends the body as one record, also under each patient if it is an audit event. Needs the permission append.
      parameters:
        - $ref: "#/components/parameters/RoutingKey"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Disclose"
      requestBody:
        required: true
        content:
          application/octet-stream:
            schema: {type: string, format: binary, minLength: 1, maxLength: 262144}
      responses:
        "201":
          $ref: "#/components/responses/Receipt"
        default:
          $ref: "#/components/responses/Problem"
  /v1/batches:
    post:
      operationId: appendBatch
      summary: Appends each record of the body, or none if one is invalid. Needs the permission append.
      description: >-
        At most 16 MiB and 100,000 records. A leading byte order mark, line terminators and empty lines are not stored.
      parameters:
        - $ref: "#/components/parameters/RoutingKey"
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Disclose"
        - name: key_pointer
          in: query
          description: >-
            A JSON Pointer to each JSON record's routing key, or to an array of keys. A record is stored under each.
            One without a key takes the Routing-Key header, and is invalid if there is none.
          schema: {type: string, example: /patient/id}
        - name: id_pointer
          in: query
          description: >-
            A JSON Pointer to each JSON record's unique id. A record that the caller has sent before, byte for byte,
            gets its original receipt.
          schema: {type: string, example: /id}
        - name: record_pointer
          in: query
          description: >-
            A JSON Pointer to the string or object in which a shipper wraps each record. That value may then be an
            audit event, and key_pointer applies to it. The whole record is saved.
          schema: {type: string, example: /line}
        - name: on_invalid
          in: query
          description: >-
            With save, invalid records are stored under their usable keys or the request's key, in parts if they exceed 256 KiB,
            and the response header Record-Problems has the count and the first cause.
          schema: {type: string, enum: [refuse, save], default: refuse}
      requestBody:
        required: true
        content:
          application/x-ndjson:
            schema: {type: string}
          application/json:
            schema: {type: array, items: {}}
          text/csv:
            schema: {type: string}
          text/plain:
            schema: {type: string}
      responses:
        "200":
          $ref: "#/components/responses/Receipts"
        default:
          $ref: "#/components/responses/Problem"
  /v1/shards/{shard}/entries:
    get:
      operationId: listEntries
      summary: Returns consecutive verified entries, up to 16 MiB; none at the end of the log. Needs the permission read.
      parameters:
        - $ref: "#/components/parameters/Shard"
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/Limit"
      responses:
        "200":
          description: One entry per line.
          content:
            application/x-ndjson:
              schema:
                $ref: "#/components/schemas/Entry"
        default:
          $ref: "#/components/responses/Problem"
  /v1/shards/{shard}/entries/{index}:
    get:
      operationId: readEntry
      summary: Returns the original bytes of one entry. Needs the permission read.
      parameters:
        - $ref: "#/components/parameters/Shard"
        - $ref: "#/components/parameters/Index"
      responses:
        "200":
          description: The entry.
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
        default:
          $ref: "#/components/responses/Problem"
  /v1/shards/{shard}/disclosures/{index}:
    get:
      operationId: readDisclosure
      summary: Returns the proof that ties one entry's original bytes to its receipt, for auditlog verify content. Needs the permission read.
      parameters:
        - $ref: "#/components/parameters/Shard"
        - $ref: "#/components/parameters/Index"
      responses:
        "200":
          description: The disclosure.
          content:
            application/json:
              schema:
                type: object
                properties:
                  version: {type: integer}
                  time: {type: string, format: date-time}
                  member_name: {type: string}
                  key: {type: string, format: byte}
                  entry: {type: string, format: byte}
                  headers: {type: string, format: byte}
                  receipt: {$ref: "#/components/schemas/Receipt"}
                  stored_entry: {type: string, format: byte}
                  entry_key: {type: string, format: byte}
        default:
          $ref: "#/components/responses/Problem"
  /v1/lookup:
    get:
      operationId: findEntries
      summary: Returns the verified entries of a patient or routing key, for up to 8 MiB or 20 seconds. Needs the permission read.
      parameters:
        - {name: Routing-Key, in: header, required: true, description: Repeat it for other names of one person., schema: {type: string, maxLength: 256}}
        - {name: since, in: query, description: When the events happened., schema: {type: string, format: date-time}}
        - {name: until, in: query, description: Exclusive., schema: {type: string, format: date-time}}
        - {name: saved_since, in: query, description: Limits the scope by when entries were saved., schema: {type: string, format: date-time}}
        - {name: saved_until, in: query, description: Exclusive., schema: {type: string, format: date-time}}
        - {name: member, in: query, description: Limits the scope to these members' names or numbers., schema: {type: array, items: {type: string}}}
        - {name: exclude_source, in: query, description: "Sources whose gaps and unkeyed records the verdict does not cover; * for all.", schema: {type: array, items: {type: string}}}
        - {name: complete, in: query, description: "If false, an unverified index is asked, and the answer is never complete.", schema: {type: boolean, default: true}}
        - {name: scan, in: query, description: "If true, every entry is read, and its text is searched too.", schema: {type: boolean, default: false}}
        - {name: Lookup-Cursor, in: header, description: The cursor of the previous page., schema: {type: string}}
        - $ref: "#/components/parameters/Limit"
      responses:
        "200":
          description: One entry per line, and a last line with the verdict. Unless its cursor is null, repeat the request with that as Lookup-Cursor. The last page's verdict covers all pages.
          content:
            application/x-ndjson:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/Entry"
                  - type: object
                    required: [verdict, complete, cursor]
                    properties:
                      verdict: {type: string}
                      complete: {type: boolean}
                      match_count: {type: integer, format: int64}
                      scope: {type: object, description: The query and the searched range of each shard.}
                      omissions: {type: array, items: {type: object}, description: "Why matches may be missing: kind, member, source, count, shard, index and detail."}
                      cursor: {description: A string or null.}
        default:
          $ref: "#/components/responses/Problem"
  /v1/shards/{shard}/receipts:
    get:
      operationId: listReceipts
      summary: Returns this gateway's stored receipts in index order. Needs the permission append or read.
      parameters:
        - $ref: "#/components/parameters/Shard"
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/Limit"
      responses:
        "200":
          $ref: "#/components/responses/Receipts"
        default:
          $ref: "#/components/responses/Problem"
  /v1/shards/{shard}/receipts/{index}:
    get:
      operationId: readReceipt
      summary: Returns one stored receipt. Needs the permission append or read.
      parameters:
        - $ref: "#/components/parameters/Shard"
        - $ref: "#/components/parameters/Index"
      responses:
        "200":
          $ref: "#/components/responses/Receipt"
        default:
          $ref: "#/components/responses/Problem"
  /v1/configurations:
    get:
      operationId: listConfigurations
      summary: Returns the configurations.json that verifies receipts of later epochs. Needs the permission append or read.
      responses:
        "200":
          description: The signed successors of genesis.
          content:
            application/json:
              schema: {type: object}
        default:
          $ref: "#/components/responses/Problem"
  /fhir:
    post:
      operationId: appendFhirBatch
      summary: Appends each AuditEvent of a batch or transaction Bundle under its own patients. Needs the permission append.
      parameters:
        - $ref: "#/components/parameters/RoutingKey"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/fhir+json:
            schema: {type: object}
      responses:
        "200":
          description: A batch-response or transaction-response, with the status of each entry and its receipt or the cause of its failure.
          content:
            application/fhir+json:
              schema: {type: object}
        default:
          $ref: "#/components/responses/Resource"
  /fhir/AuditEvent:
    post:
      operationId: appendAuditEvent
      summary: Appends a FHIR AuditEvent unchanged, under each patient that it names. Needs the permission append.
      parameters:
        - $ref: "#/components/parameters/RoutingKey"
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/fhir+json:
            schema: {type: object}
      responses:
        "201":
          description: An OperationOutcome with an extension urn:balvane:auditlog:receipt for each entry, which holds its receipt as valueString.
          headers:
            Location:
              schema: {type: string}
          content:
            application/fhir+json:
              schema: {type: object}
        default:
          $ref: "#/components/responses/Resource"
    get:
      operationId: findAuditEvents
      summary: Returns a page of a searchset, whose last entry is the verdict. /fhir/metadata lists every parameter. Needs the permission read.
      parameters:
        - {name: patient, in: query, schema: {type: string, example: Patient/17}}
        - {name: agent, in: query, schema: {type: string, example: Practitioner/4}}
        - {name: date, in: query, schema: {type: array, items: {type: string, example: ge2027-01-08}}}
        - {name: _count, in: query, schema: {type: integer, minimum: 0, default: 100}}
      responses:
        default:
          $ref: "#/components/responses/Resource"
  /fhir/AuditEvent/_search:
    post:
      operationId: findAuditEventsByForm
      summary: The same search, with its parameters in a form, which proxies do not log. Needs the permission read.
      requestBody:
        content:
          application/x-www-form-urlencoded:
            schema: {type: object}
      responses:
        default:
          $ref: "#/components/responses/Resource"
  /fhir/AuditEvent/{shard}-{index}:
    get:
      operationId: readAuditEvent
      summary: Returns an AuditEvent as it was posted. Needs the permission read.
      parameters:
        - $ref: "#/components/parameters/Shard"
        - $ref: "#/components/parameters/Index"
      responses:
        default:
          $ref: "#/components/responses/Resource"
  /fhir/metadata:
    get:
      operationId: showCapabilities
      summary: Returns the CapabilityStatement.
      security: []
      responses:
        "200":
          $ref: "#/components/responses/Resource"
  /:
    get:
      operationId: showStatus
      summary: Returns the status page. Needs the permission status.
      responses:
        "200":
          description: The page.
          content:
            text/html:
              schema: {type: string}
  /accounting:
    get:
      operationId: showAccountingForm
      summary: Returns the privacy officer's search page. Needs the permission read.
      responses:
        "200":
          description: The page.
          content:
            text/html:
              schema: {type: string}
  /metrics:
    get:
      operationId: showMetrics
      summary: Returns Prometheus metrics. Needs the permission status.
      responses:
        "200":
          $ref: "#/components/responses/Text"
  /health:
    get:
      operationId: showHealth
      summary: Succeeds while the process serves requests.
      security: []
      responses:
        "200":
          $ref: "#/components/responses/Text"
  /ready:
    get:
      operationId: showReadiness
      summary: Fails while the gateway stops, or its disk or spooled entries have made no progress for 10 s.
      security: []
      responses:
        "200":
          $ref: "#/components/responses/Text"
        "503":
          $ref: "#/components/responses/Problem"
components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
    basic: {type: http, scheme: basic, description: The password is the token; the user name is ignored.}
  parameters:
    RoutingKey:
      name: Routing-Key
      in: header
      description: Selects the shard. The default is the caller's name.
      schema: {type: string, maxLength: 256}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: The same caller, key and entries get the original receipts, for retention_days. Other entries under that key get 422.
      schema: {type: string, minLength: 1, maxLength: 256}
    Disclose:
      name: disclose
      in: query
      description: >-
        If true, each receipt comes inside a disclosure {version, stored_entry, entry_key, receipt}, which proves that it covers
        the bytes that were sent.
      schema: {type: boolean, default: false}
    Shard:
      name: shard
      in: path
      required: true
      schema: {type: integer, minimum: 0}
    Index:
      name: index
      in: path
      required: true
      schema: {type: integer, format: int64, minimum: 0}
    From:
      name: from
      in: query
      schema: {type: integer, format: int64, minimum: 0, default: 0}
    Limit:
      name: limit
      in: query
      schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}
  responses:
    Receipt:
      description: A verified receipt.
      content:
        application/json:
          schema:
            $ref: "#/components/schemas/Receipt"
    Receipts:
      description: One verified receipt per line; a batch gets that of each record's first key, in input order.
      content:
        application/x-ndjson:
          schema:
            $ref: "#/components/schemas/Receipt"
    Problem:
      description: 400, 401, 403, 404, 405, 410, 411, 413, 415 and 422 are permanent. 429 and 503 are temporary.
      headers:
        Retry-After:
          description: Seconds to wait, with 429 and 503.
          schema: {type: integer}
      content:
        application/problem+json:
          schema:
            $ref: "#/components/schemas/Problem"
    Resource:
      description: A FHIR resource, or an OperationOutcome with the status codes of a problem.
      content:
        application/fhir+json:
          schema: {type: object}
    Text:
      description: Plain text.
      content:
        text/plain:
          schema: {type: string}
  schemas:
    Receipt:
      type: object
      required: [shard, index, leaf, proof, checkpoint]
      properties:
        shard: {type: integer}
        index: {type: integer, format: int64}
        leaf: {type: string, format: byte}
        proof: {type: array, items: {type: string, format: byte}}
        checkpoint: {type: string, description: A C2SP signed note.}
    Entry:
      type: object
      required: [shard, index, member, producer, sequence, time, seal, key, entry]
      properties:
        shard: {type: integer}
        index: {type: integer, format: int64}
        event: {type: integer, description: "In a lookup, if entry is only this event of the stored entry."}
        member: {type: integer}
        producer: {type: string}
        sequence: {type: integer, format: int64}
        time: {type: string, format: date-time}
        seal:
          type: string
          enum: [none, opened, closed, invalid]
          description: With closed and invalid, key and entry are the stored bytes.
        key: {type: string, format: byte}
        entry: {type: string, format: byte}
    Problem:
      type: object
      required: [status, title, detail, may_be_saved]
      properties:
        status: {type: integer}
        title: {type: string}
        detail: {type: string}
        may_be_saved: {type: boolean, description: False if this request's entries can never enter the log.}
