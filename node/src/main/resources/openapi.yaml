# A node serves this at /v1/openapi.json, with each x-record replaced by the schema of that Java
# record. x-roles lists who may call an operation, and on-call may call all that auditor may.
# Tests hold both to what the server does.
openapi: 3.1.0
info:
  title: Unpick
  version: "1"
security:
  - token: []
paths:
  /v1/invoke:
    post:
      operationId: invoke
      summary: Run a handler. An auditor may run only those that are read-only
      x-roles: [agent, staff, operator, auditor]
      parameters:
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Invoke"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Saved"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/get:
    post:
      operationId: get
      summary: Read a row, linearizably
      x-roles: [agent, staff, operator, auditor]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Get"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Found"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/set:
    post:
      operationId: set
      summary: Write the named fields of a row that exists
      x-roles: [agent, staff, operator]
      parameters:
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Edit"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Saved"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/insert:
    post:
      operationId: insert
      summary: Create a row
      x-roles: [agent, staff, operator]
      parameters:
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Edit"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Saved"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/upsert:
    post:
      operationId: upsert
      summary: Write fields of a row, and create it if it does not exist
      x-roles: [agent, staff, operator]
      parameters:
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Edit"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Saved"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/save:
    post:
      operationId: save
      summary: Write what differs from a whole row's receipt
      x-roles: [agent, staff, operator]
      parameters:
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Edit"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Saved"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/cite:
    post:
      operationId: cite
      summary: Get one receipt that stands for many
      x-roles: [agent, staff, operator, auditor]
      parameters:
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Cite"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Saved"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/delete:
    post:
      operationId: delete
      summary: Remove a row
      x-roles: [agent, staff, operator]
      parameters:
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Edit"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Saved"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/batch:
    post:
      operationId: batch
      summary: Run many requests, one a line, each authenticated by its own token or by the header
      security: []
      requestBody:
        required: true
        content: {application/jsonl: {schema: {$ref: "#/components/schemas/BatchRequest"}}}
      responses:
        "200":
          description: OK
          content: {application/jsonl: {schema: {$ref: "#/components/schemas/BatchResult"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/stream:
    post:
      operationId: stream
      summary: A batch that stays open. Each line runs as it arrives, and results come meanwhile
      security: []
      requestBody:
        required: true
        content: {application/jsonl: {schema: {$ref: "#/components/schemas/BatchRequest"}}}
      responses:
        "200":
          description: OK. It begins with a blank line.
          content: {application/jsonl: {schema: {$ref: "#/components/schemas/BatchResult"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/whoami:
    get:
      operationId: whoami
      summary: What the token says
      x-roles: [agent, staff, operator, auditor]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Holder"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/sign-on:
    get:
      operationId: signOnProvider
      summary: The cluster's OpenID provider, if it has one
      security: []
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/SignOnProvider"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/sign-on/start:
    post:
      operationId: startSignOn
      summary: Where a person signs on
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SignOnStart"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/SignOnStarted"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/sign-on/finish:
    post:
      operationId: finishSignOn
      summary: A token, once the person has signed on, or for a renewal as the secret
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SignOnFinish"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/SignOnFinished"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/schema:
    get:
      operationId: schema
      summary: The tables and handlers that the token reaches
      x-roles: [agent, staff, operator, auditor]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Schema"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/routes:
    get:
      operationId: routes
      summary: Which nodes hold which keys
      x-roles: [agent, staff, operator, auditor]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Topology"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/openapi.json:
    get:
      operationId: openApi
      summary: This description
      x-roles: [agent, staff, operator, auditor]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/grants:
    post:
      operationId: delegate
      summary: Make a token for an agent that acts for the caller
      x-roles: [agent, staff, operator]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Delegate"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Grant"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/revocations:
    post:
      operationId: revoke
      summary: Block principals, grants or labels, and draft their repair
      x-roles: [operator, on-call]
      parameters:
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Revoke"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Repair"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/reinstatements:
    post:
      operationId: reinstate
      summary: Draft the return of the work of principals, grants or labels
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Reinstate"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Repair"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/unblocks:
    post:
      operationId: unblock
      summary: Let principals, grants or labels work again, and leave their revoked work undone
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Unblock"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Repair"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/amendments:
    post:
      operationId: amend
      summary: Plan to undo chosen actions, or to run them with other input
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Amend"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Repair"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/patches:
    post:
      operationId: patch
      summary: Plan to replay a faulty version's actions with the mended one
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Patch"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Repair"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/repairs:
    get:
      operationId: listRepairs
      summary: Repairs, newest first
      x-roles: [operator, auditor]
      parameters:
        - $ref: "#/components/parameters/before"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/RepairListing"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/repairs/{id}:
    get:
      operationId: showRepair
      summary: One repair
      x-roles: [operator, auditor]
      parameters:
        - $ref: "#/components/parameters/repairId"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Repair"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/repairs/{id}/apply:
    post:
      operationId: apply
      summary: Approve a plan, or raise its limit
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/repairId"
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Apply"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Repair"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/repairs/{id}/discard:
    post:
      operationId: discard
      summary: Drop a plan
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/repairId"
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Discard"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Repair"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/repairs/{id}/stop:
    post:
      operationId: stop
      summary: Stop an approved repair, and take back what it has published
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/repairId"
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Stop"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Repair"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/repairs/{id}/release:
    post:
      operationId: release
      summary: Let outside effects leave that wait for open decisions
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/repairId"
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Release"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Repair"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/repairs/{id}/reopen:
    post:
      operationId: reopen
      summary: Take back a finished repair's decisions
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/repairId"
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Reopen"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Decided"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/repairs/{id}/summary:
    get:
      operationId: summary
      summary: A repair by service, with examples
      x-roles: [operator, auditor]
      parameters:
        - $ref: "#/components/parameters/repairId"
        - $ref: "#/components/parameters/examples"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/RepairSummary"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/repairs/{id}/effects:
    get:
      operationId: effects
      summary: The actions that a repair affects
      x-roles: [operator, auditor]
      parameters:
        - $ref: "#/components/parameters/repairId"
        - $ref: "#/components/parameters/serviceFilter"
        - $ref: "#/components/parameters/handler"
        - $ref: "#/components/parameters/status"
        - $ref: "#/components/parameters/drafts"
        - $ref: "#/components/parameters/detail"
        - $ref: "#/components/parameters/wouldSucceed"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/AffectedActionPage"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/repairs/{id}/decisions:
    get:
      operationId: decided
      summary: The decisions and amendments that a repair applies, with who gave each and why
      x-roles: [operator, auditor]
      parameters:
        - $ref: "#/components/parameters/repairId"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/DecisionRecordPage"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/repairs/{id}/outside:
    get:
      operationId: outside
      summary: The outside effects that a repair affects
      x-roles: [operator, auditor]
      parameters:
        - $ref: "#/components/parameters/repairId"
        - $ref: "#/components/parameters/serviceFilter"
        - $ref: "#/components/parameters/handler"
        - $ref: "#/components/parameters/status"
        - $ref: "#/components/parameters/drafts"
        - $ref: "#/components/parameters/detail"
        - $ref: "#/components/parameters/wouldSucceed"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/OutsideEffectPage"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/repairs/{id}/cost:
    get:
      operationId: cost
      summary: The money that a plan or a repair is about
      x-roles: [operator, auditor]
      parameters:
        - $ref: "#/components/parameters/repairId"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/RepairCost"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/repairs/{id}/outside/counts:
    get:
      operationId: outsideCounts
      summary: A repair's outside effects, counted
      x-roles: [operator, auditor]
      parameters:
        - $ref: "#/components/parameters/repairId"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/OutsideCount"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/questions:
    get:
      operationId: questions
      summary: The repairs' open questions
      x-roles: [operator, auditor]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Question"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/questions/items:
    get:
      operationId: questionItems
      summary: A question's list, the likely items first
      x-roles: [operator, auditor]
      parameters:
        - $ref: "#/components/parameters/question"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/QuestionItemPage"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/questions/close:
    post:
      operationId: closeQuestion
      summary: Close a repair's question
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CloseQuestion"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Repair"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/decisions/groups:
    get:
      operationId: decisionGroups
      summary: Open decisions by cause. Agents and staff see only their own
      x-roles: [agent, staff, operator, auditor]
      parameters:
        - $ref: "#/components/parameters/plan"
        - $ref: "#/components/parameters/decisionGroup"
        - $ref: "#/components/parameters/principalFilter"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/DecisionGroup"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/decisions:
    get:
      operationId: decisions
      summary: Open decisions. Agents and staff see only their own
      x-roles: [agent, staff, operator, auditor]
      parameters:
        - $ref: "#/components/parameters/plan"
        - $ref: "#/components/parameters/decisionGroup"
        - $ref: "#/components/parameters/principalFilter"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/DecisionPage"}}}
        default: {$ref: "#/components/responses/Refused"}
    post:
      operationId: decide
      summary: Decide. Agents and staff decide only their own
      x-roles: [agent, staff, operator]
      parameters:
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/DecisionOrder"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Decided"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/actions/{id}:
    get:
      operationId: action
      summary: An action's whole record
      x-roles: [operator, auditor]
      parameters:
        - $ref: "#/components/parameters/actionId"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/ActionRecord"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/actions/{id}/why:
    get:
      operationId: whyAction
      summary: The path from an action back to a ruling
      x-roles: [operator, auditor]
      parameters:
        - $ref: "#/components/parameters/actionId"
        - $ref: "#/components/parameters/repair"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Why"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/cells/why:
    get:
      operationId: whyCell
      summary: The path from a cell back to a ruling
      x-roles: [operator, auditor]
      parameters:
        - $ref: "#/components/parameters/service"
        - $ref: "#/components/parameters/table"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/field"
        - $ref: "#/components/parameters/repair"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Why"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/actions/{id}/sources:
    get:
      operationId: actionSources
      summary: What an action rests on, back to the principals behind it
      x-roles: [operator, auditor]
      parameters:
        - $ref: "#/components/parameters/actionId"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Sources"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/cells/sources:
    get:
      operationId: cellSources
      summary: What a value rests on, back to the principals behind it
      x-roles: [operator, auditor]
      parameters:
        - $ref: "#/components/parameters/service"
        - $ref: "#/components/parameters/table"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/field"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Sources"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/cells/history:
    get:
      operationId: history
      summary: The writes of a cell or a row
      x-roles: [staff, operator, auditor]
      parameters:
        - $ref: "#/components/parameters/service"
        - $ref: "#/components/parameters/table"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/field"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/VersionPage"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/principals:
    get:
      operationId: principals
      summary: The most active principals
      x-roles: [operator, auditor]
      parameters:
        - $ref: "#/components/parameters/contains"
        - $ref: "#/components/parameters/sinceMicros"
        - $ref: "#/components/parameters/untilMicros"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/PrincipalShare"}}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/principals/standing:
    get:
      operationId: principalStanding
      summary: Whether a principal is blocked
      x-roles: [operator, auditor]
      parameters:
        - $ref: "#/components/parameters/principal"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Standing"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/principals/activity:
    get:
      operationId: activity
      summary: A principal's requests over time
      x-roles: [operator, auditor]
      parameters:
        - $ref: "#/components/parameters/principal"
        - $ref: "#/components/parameters/buckets"
        - $ref: "#/components/parameters/sinceMicros"
        - $ref: "#/components/parameters/untilMicros"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Activity"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/principals/requests:
    get:
      operationId: requests
      summary: A principal's requests
      x-roles: [operator, auditor]
      parameters:
        - $ref: "#/components/parameters/principal"
        - $ref: "#/components/parameters/sinceMicros"
        - $ref: "#/components/parameters/untilMicros"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/ActionRecordPage"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/export/rows:
    get:
      operationId: exportRows
      summary: A table's rows
      x-roles: [staff, operator, auditor]
      parameters:
        - $ref: "#/components/parameters/service"
        - $ref: "#/components/parameters/table"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/RowPage"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/backlogs:
    get:
      operationId: backlogs
      summary: What waits for a receiver, a partition or a person, and what has for too long
      x-roles: [operator, auditor]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Backlogs"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/attached/{service}:
    get:
      operationId: attachedCallees
      summary: For `unpick attach install` of this release. The handlers to which a database may send rows
      x-roles: [operator]
      parameters:
        - {name: service, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Refused"}
    post:
      operationId: syncAttached
      summary: For `unpick attach run` of this release. Reports a database's transactions, and fetches undos
      x-roles: [operator]
      parameters:
        - {name: service, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content: {application/json: {schema: {type: object}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/feed:
    post:
      operationId: feed
      summary: A service's changed rows, by writes and repairs alike
      x-roles: [staff, operator, auditor]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/FeedRequest"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/FeedPage"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/declarations:
    get:
      operationId: declarations
      summary: What handlers have written and called, summed over one stretch of history a page
      x-roles: [operator, auditor]
      parameters:
        - {name: service, in: query, schema: {type: string}}
        - $ref: "#/components/parameters/sinceMicros"
        - $ref: "#/components/parameters/untilMicros"
        - $ref: "#/components/parameters/cursor"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/HandlerOutputsPage"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/export/history:
    get:
      operationId: exportHistory
      summary: A service's actions
      x-roles: [operator, auditor]
      parameters:
        - $ref: "#/components/parameters/service"
        - $ref: "#/components/parameters/sinceMicros"
        - $ref: "#/components/parameters/untilMicros"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/ActionRecordPage"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/status:
    get:
      operationId: status
      summary: Every node and group
      x-roles: [operator, auditor]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/ClusterStatus"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/node:
    get:
      operationId: node
      summary: This node and its replicas
      x-roles: [operator, auditor]
      parameters:
        - {name: hears, in: query, description: Also list the nodes that it has just heard from, schema: {type: boolean}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/NodeStatus"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/nodes:
    get:
      operationId: listNodes
      summary: The cluster's nodes, and the replicas that are moving between them
      x-roles: [operator, auditor]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/NodeList"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/deployments/upload:
    post:
      operationId: upload
      summary: Send the next piece of a release
      description: For `unpick deploy`, which makes the proof from `peers.secret`.
      x-roles: [operator]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Upload"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Uploaded"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/deployments:
    post:
      operationId: deploy
      summary: Have every node run an uploaded release, and restart in turn
      description: For `unpick deploy`, which makes the proof from `peers.secret`.
      x-roles: [operator]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Deploy"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/NodeList"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/upgrades:
    post:
      operationId: upgrade
      summary: Have every node check another build of Unpick, and switch to it together
      description: Each machine's owner must have installed the build. `GET /v1/nodes` shows how far it has got.
      x-roles: [operator]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Upgrade"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/NodeList"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/upgrades/cancel:
    post:
      operationId: cancelUpgrade
      summary: Give up the upgrade that is under way
      description: It is refused once the nodes are switching.
      x-roles: [operator]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Move"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/NodeList"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/nodes/{node}/join:
    post:
      operationId: joinNode
      summary: Get the cluster file and jars for a new node
      description: The node becomes a member once it runs. For `unpick node join`, which makes the proof from `peers.secret`.
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/node"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Join"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Joined"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/nodes/{node}/drain:
    post:
      operationId: drainNode
      summary: Start moving every replica off a node
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/node"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Move"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/NodeList"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/nodes/{node}/undrain:
    post:
      operationId: undrainNode
      summary: Let a drained or removed node have replicas again
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/node"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Move"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/NodeList"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/nodes/{node}/remove:
    post:
      operationId: removeNode
      summary: Start draining a node, and then take it out of the cluster
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/node"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Move"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/NodeList"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/admin/groups/{group}:
    get:
      operationId: replicas
      summary: A group's replicas, as each sees itself
      x-roles: [operator, auditor]
      parameters:
        - $ref: "#/components/parameters/group"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Replicas"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/admin/groups/{group}/move:
    post:
      operationId: move
      summary: Move a group to the nodes that the cluster file now gives it
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/group"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Move"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Replicas"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/admin/groups/{group}/resume:
    post:
      operationId: resume
      summary: Resume a group without replicas that are gone for good
      description: A group that has run, and whose data no node that is left has, starts again only with `startEmpty`. For one that is `lost`, or has too many empty disks, `gone` may be empty.
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/group"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Resume"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Replicas"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/admin/found:
    post:
      operationId: found
      summary: Start a new cluster on several machines
      description: Every node of the cluster file must run, and none may have data. The answer has the coordinator's replicas.
      x-roles: [operator]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Move"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Replicas"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/admin/skip-backup:
    post:
      operationId: skipBackup
      summary: Let groups that have rebooted go on without the backup's answer
      description: It is the operator's word that no disk is from a snapshot, and holds for this reboot only. The answer has the coordinator's replicas.
      x-roles: [operator]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Move"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Replicas"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/admin/choose:
    post:
      operationId: choose
      summary: Keep one side's history in every forked group
      description: >-
        In each, the first of `winners` that has a log wins. If one has none of them, nothing changes.
        The replicas of any other history write their own actions to a file, keep their folders under new names, and start again empty.
        With `dryRun` they only write that file.
      x-roles: [operator]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Choose"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Chosen"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/backup:
    get:
      operationId: backup
      summary: What the backup can restore, and how far it lags
      x-roles: [operator, auditor]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/BackupStatus"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/restore:
    get:
      operationId: lastRestore
      summary: The last restore, and the revocations that it has lost
      x-roles: [operator, auditor]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/RestoreStatus"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/restore/effects:
    get:
      operationId: effectsOpenAtRestore
      summary: The outside effects that may have left in what the restore has lost
      x-roles: [operator, auditor]
      parameters:
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/OpenEffects"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/restore/release:
    post:
      operationId: releaseRestore
      summary: Let outside effects leave after a restore
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ReleaseRestore"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/RestoreStatus"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/erasures:
    get:
      operationId: listErasures
      summary: The orders to erase, newest first, and when each one's last byte is gone
      x-roles: [operator, auditor]
      parameters:
        - {name: before, in: query, schema: {type: integer}, description: "Only erasures with a lower id"}
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/ErasureListing"}}}
        default: {$ref: "#/components/responses/Refused"}
    post:
      operationId: erase
      summary: Delete some keys' rows for good, and hide their history until it expires
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Erase"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Erasure"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/erasures/check:
    post:
      operationId: checkErasure
      summary: The refunds and corrections that an order to erase would drop. It changes nothing
      x-roles: [operator]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Erase"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/ErasureCheck"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/webhooks:
    get:
      operationId: listWebhooks
      summary: The webhooks, and how their deliveries fare
      x-roles: [operator, auditor]
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/WebhookListing"}}}
        default: {$ref: "#/components/responses/Refused"}
    post:
      operationId: addWebhook
      summary: Add a webhook, and get the secret that signs its events
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/AddWebhook"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/AddedWebhook"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/webhooks/{name}/remove:
    post:
      operationId: removeWebhook
      summary: Remove a webhook, with the events that wait for it
      x-roles: [operator]
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RemoveWebhook"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/WebhookListing"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/audit:
    get:
      operationId: audit
      summary: Tokens made, and orders about replicas or to settle outside effects, newest first
      x-roles: [operator, auditor]
      parameters:
        - $ref: "#/components/parameters/before"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Audit"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/audit/tokens:
    post:
      operationId: noteToken
      summary: Record that tokens were made with the cluster's keys. It answers with the last entry
      x-roles: [operator]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NoteToken"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/AuditEntry"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/cut/snapshots:
    post:
      operationId: cutSnapshots
      summary: For `unpick verify` of the same release, snapshots of the groups that this node leads. It needs the nodes' secret
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CutSnapshots"}}}
      responses:
        "200":
          description: One line of JSON that lists files, and then their bytes
          content: {application/octet-stream: {}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/cut/log:
    post:
      operationId: cutLog
      summary: A group's batches from such a snapshot to one commit time
      x-roles: [operator]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CutLog"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/CutLogPage"}}}
        default: {$ref: "#/components/responses/Refused"}
  /v1/repairs/{id}/verifications:
    get:
      operationId: listVerifications
      summary: A repair's last 100 verifications, newest first
      x-roles: [operator, auditor]
      parameters:
        - $ref: "#/components/parameters/repairId"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Audit"}}}
        default: {$ref: "#/components/responses/Refused"}
    post:
      operationId: noteVerification
      summary: Record the result of a verification, and the digest of its report
      x-roles: [operator]
      parameters:
        - $ref: "#/components/parameters/repairId"
        - $ref: "#/components/parameters/Idempotency-Key"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NoteVerification"}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/AuditEntry"}}}
        default: {$ref: "#/components/responses/Refused"}
  /mcp:
    post:
      operationId: mcp
      summary: The Model Context Protocol
      x-roles: [agent, staff, operator, auditor]
      requestBody:
        required: true
        content: {application/json: {schema: {type: object}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object}}}
        default: {$ref: "#/components/responses/Refused"}
  /metrics:
    get:
      operationId: metrics
      summary: Prometheus metrics
      x-roles: [operator, auditor]
      responses:
        "200":
          description: OK
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Refused"}
  /health/live:
    get:
      operationId: live
      summary: Whether the process answers
      security: []
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
        default: {$ref: "#/components/responses/Refused"}
  /health/ready:
    get:
      operationId: ready
      summary: Whether each replica here is healthy and knows a leader
      security: []
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
        "503":
          description: Not ready
          content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
  /health/groups:
    get:
      operationId: standings
      summary: The groups that this node leads, and those in which it follows a leader
      security: []
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Standings"}}}
  /health/groups/{group}:
    get:
      operationId: standing
      summary: Whether this node leads a group
      security: []
      parameters:
        - $ref: "#/components/parameters/group"
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {$ref: "#/components/schemas/Probe"}}}
        "503":
          description: It does not
          content: {application/json: {schema: {$ref: "#/components/schemas/Probe"}}}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, bearerFormat: JWT}
  responses:
    Refused:
      description: A refusal. A retryable one comes with Retry-After.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
  parameters:
    Idempotency-Key: {name: Idempotency-Key, in: header, schema: {type: string}, description: "A repeat within 24 hours gets the first answer"}
    repairId: {name: id, in: path, required: true, schema: {type: integer}, description: "A repair"}
    actionId: {name: id, in: path, required: true, schema: {type: string}, description: "An action"}
    group: {name: group, in: path, required: true, schema: {type: integer}, description: "0 for the coordinator, or a partition"}
    node: {name: node, in: path, required: true, schema: {type: string}, description: "A node's name"}
    before: {name: before, in: query, schema: {type: integer}, description: "Only repairs with a lower id"}
    limit: {name: limit, in: query, schema: {type: integer}, description: "The most items"}
    cursor: {name: cursor, in: query, schema: {type: string}, description: "The next of an earlier page"}
    service: {name: service, in: query, required: true, schema: {type: string}, description: "A service"}
    table: {name: table, in: query, required: true, schema: {type: string}, description: "A table"}
    key: {name: key, in: query, required: true, schema: {type: string}, description: "A row's key"}
    field: {name: field, in: query, schema: {type: string}, description: "Only this field"}
    serviceFilter: {name: service, in: query, schema: {type: string}, description: "Only this service"}
    handler: {name: handler, in: query, schema: {type: string}, description: "Only this handler or kind of effect"}
    status: {name: status, in: query, schema: {type: string}, description: "Only this status"}
    drafts: {name: drafts, in: query, schema: {type: boolean}, description: "Only drafts, or only what is published"}
    detail: {name: detail, in: query, schema: {type: boolean}, description: "With values before and after"}
    wouldSucceed: {name: wouldSucceed, in: query, schema: {type: boolean}, description: "Of actions, only requests that stay refused but would have succeeded"}
    examples: {name: examples, in: query, schema: {type: boolean}, description: "False for counts alone"}
    plan: {name: plan, in: query, schema: {type: integer}, description: "What this unapplied plan would ask"}
    decisionGroup: {name: group, in: query, schema: {type: string}, description: "Only this group of decisions"}
    question: {name: question, in: query, required: true, schema: {type: string}, description: "The id of a repair's question"}
    principalFilter: {name: principal, in: query, schema: {type: string}, description: "Only this principal's"}
    repair: {name: repair, in: query, schema: {type: integer}, description: "By default the last that touched it"}
    principal: {name: principal, in: query, required: true, schema: {type: string}, description: "A principal or grant"}
    contains: {name: contains, in: query, schema: {type: string}, description: "Part of a name"}
    buckets: {name: buckets, in: query, schema: {type: integer}, description: "How many steps"}
    sinceMicros: {name: sinceMicros, in: query, schema: {type: integer}, description: "Microseconds since 1970"}
    untilMicros: {name: untilMicros, in: query, schema: {type: integer}, description: "Microseconds since 1970, excluded"}
  schemas:
    Key: {type: string, maxLength: 255}
    Names: {type: array, items: {type: string}}
    Receipts: {type: array, maxItems: 256, items: {type: string}}
    Invoke:
      type: object
      required: [service, handler, input]
      properties:
        service: {type: string}
        handler: {type: string}
        input: {type: object}
        receipts: {$ref: "#/components/schemas/Receipts"}
        idempotencyKey: {$ref: "#/components/schemas/Key"}
    Get:
      type: object
      required: [service, table, key]
      properties:
        service: {type: string}
        table: {type: string}
        key: {$ref: "#/components/schemas/Key"}
        select: {$ref: "#/components/schemas/Names"}
    Edit:
      type: object
      required: [service, table, key]
      properties:
        service: {type: string}
        table: {type: string}
        key: {$ref: "#/components/schemas/Key"}
        fields: {type: object, description: Not for delete}
        clear: {$ref: "#/components/schemas/Names", description: Only for set and upsert}
        left: {type: array, items: {type: object}, description: "Only for save: the row as earlier saves may have left it"}
        reread: {$ref: "#/components/schemas/Names", description: "Only for save: the fields that were read again after those saves"}
        receipts: {$ref: "#/components/schemas/Receipts"}
        idempotencyKey: {$ref: "#/components/schemas/Key"}
    Cite:
      type: object
      required: [service, key, receipts]
      properties:
        service: {type: string}
        key: {$ref: "#/components/schemas/Key"}
        receipts: {$ref: "#/components/schemas/Receipts"}
        idempotencyKey: {$ref: "#/components/schemas/Key"}
    Saved:
      type: object
      required: [action]
      properties:
        action: {type: string}
        answer: {description: What the handler returned}
        receipt: {type: string, description: Covers the answer}
    Found:
      type: object
      required: [fields, receipt]
      properties:
        fields: {type: [object, "null"], description: Null if the row does not exist}
        receipt: {type: string}
    BatchRequest:
      description: One line
      type: object
      required: [op]
      properties:
        op: {enum: [invoke, get, set, insert, upsert, save, delete, cite]}
        token: {type: string}
      anyOf:
        - $ref: "#/components/schemas/Invoke"
        - $ref: "#/components/schemas/Get"
        - $ref: "#/components/schemas/Edit"
        - $ref: "#/components/schemas/Cite"
    BatchResult:
      description: One line. They come in any order.
      type: object
      required: [index]
      properties:
        index: {type: integer, description: "The request's place in the batch, from 0"}
        forwarded: {type: boolean, description: "Only in a stream: the node passed on this request, or one that came with it"}
      oneOf:
        - $ref: "#/components/schemas/Saved"
        - $ref: "#/components/schemas/Found"
        - {required: [problem], properties: {problem: {$ref: "#/components/schemas/Problem"}}}
    Health: {type: object, required: [ok], properties: {ok: {type: boolean}}}
    AffectedActionPage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/AffectedAction"}}
        next: {type: string}
    OutsideEffectPage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/OutsideEffect"}}
        next: {type: string}
    DecisionPage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Decision"}}
        next: {type: string}
    DecisionRecordPage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/DecisionRecord"}}
        next: {type: string}
    QuestionItemPage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/QuestionItem"}}
        next: {type: string}
    VersionPage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Version"}}
        next: {type: string}
    ActionRecordPage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/ActionRecord"}}
        next: {type: string}
    HandlerOutputs: {x-record: dev.unpick.model.view.HandlerOutputs}
    HandlerOutputsPage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/HandlerOutputs"}}
        next: {type: string}
    FeedRequest:
      type: object
      required: [service]
      properties:
        service: {type: string}
        cursor: {type: string, description: "The last page's. Without one, every row is copied first"}
    FeedPage:
      type: object
      required: [changes, cursor, reset, copying, more, unavailable]
      properties:
        changes:
          type: array
          items:
            type: object
            required: [table, key]
            properties:
              table: {type: string}
              key: {$ref: "#/components/schemas/Key"}
              fields: {type: object, description: The whole row. Missing if it does not exist}
        cursor: {type: string}
        reset: {type: boolean, description: A copy of every row begins with this page}
        copying: {type: boolean, description: "Once it turns false, delete the rows not named since the reset"}
        more: {type: boolean, description: Changes are waiting}
        unavailable: {type: array, items: {type: string}, description: The partitions that did not answer}
    RowPage:
      type: object
      required: [items]
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Row"}}
        next: {type: string}
    Holder: {x-record: dev.unpick.client.wire.Grants$Holder}
    Schema: {x-record: dev.unpick.client.wire.Schema}
    Topology: {x-record: dev.unpick.client.wire.Topology}
    Grant: {x-record: dev.unpick.client.wire.Grants$Grant}
    SignOnProvider: {x-record: dev.unpick.client.wire.SignOn$Provider}
    SignOnStart: {x-record: dev.unpick.client.wire.SignOn$Start}
    SignOnStarted: {x-record: dev.unpick.client.wire.SignOn$Started}
    SignOnFinish: {x-record: dev.unpick.client.wire.SignOn$Finish}
    SignOnFinished: {x-record: dev.unpick.client.wire.SignOn$Finished}
    Delegate: {x-record: dev.unpick.client.wire.Grants$Delegate}
    Repair: {x-record: dev.unpick.model.api.RepairView}
    Revoke: {x-record: dev.unpick.client.wire.Orders$Revoke}
    Reinstate: {x-record: dev.unpick.client.wire.Orders$Reinstate}
    Unblock: {x-record: dev.unpick.client.wire.Orders$Unblock}
    Amend: {x-record: dev.unpick.model.view.AmendmentOrder}
    Release: {x-record: dev.unpick.model.view.ReleaseOrder}
    RepairCost: {x-record: dev.unpick.model.view.RepairCost}
    Patch: {x-record: dev.unpick.client.wire.Orders$Patch}
    Sources: {x-record: dev.unpick.model.view.Sources}
    DecisionRecord: {x-record: dev.unpick.model.view.DecisionRecord}
    RepairListing: {x-record: dev.unpick.client.wire.Orders$Listing}
    Apply: {x-record: dev.unpick.client.wire.Orders$Apply}
    Discard: {x-record: dev.unpick.client.wire.Orders$Discard}
    Stop: {x-record: dev.unpick.client.wire.Orders$Stop}
    Reopen: {x-record: dev.unpick.node.inspect.Parameters$Reasoned}
    Question: {x-record: dev.unpick.model.api.Question}
    QuestionItem: {x-record: dev.unpick.model.view.QuestionItem}
    CloseQuestion: {x-record: dev.unpick.client.wire.Orders$CloseQuestion}
    RepairSummary: {x-record: dev.unpick.model.view.RepairSummary}
    AffectedAction: {x-record: dev.unpick.model.view.AffectedAction}
    OutsideEffect: {x-record: dev.unpick.model.view.OutsideEffect}
    OutsideCount: {x-record: dev.unpick.model.view.OutsideCount}
    DecisionGroup: {x-record: dev.unpick.model.view.DecisionGroup}
    Decision: {x-record: dev.unpick.model.view.Decision}
    Decided: {x-record: dev.unpick.model.view.Decided}
    DecisionOrder: {x-record: dev.unpick.model.view.DecisionOrder}
    ActionRecord: {x-record: dev.unpick.model.view.ActionRecord}
    Why: {x-record: dev.unpick.model.view.Why}
    Version: {x-record: dev.unpick.model.view.Version}
    PrincipalShare: {x-record: dev.unpick.model.view.PrincipalShare}
    Activity: {x-record: dev.unpick.model.view.Activity}
    Row: {x-record: dev.unpick.model.api.Query$KeyedRow}
    Backlogs: {x-record: dev.unpick.model.view.Backlogs}
    Standing: {x-record: dev.unpick.model.view.Standing}
    ClusterStatus: {x-record: dev.unpick.client.wire.ClusterStatus}
    NodeStatus: {x-record: dev.unpick.node.http.StatusRoutes$NodeStatus}
    Replicas: {x-record: dev.unpick.node.http.AdminRoutes$Replicas}
    Move: {x-record: dev.unpick.client.wire.Orders$Move}
    Join: {x-record: dev.unpick.client.wire.Orders$Join}
    Joined: {x-record: dev.unpick.client.wire.Orders$Joined}
    Upload: {x-record: dev.unpick.client.wire.Orders$Upload}
    Uploaded: {x-record: dev.unpick.client.wire.Orders$Uploaded}
    Deploy: {x-record: dev.unpick.client.wire.Orders$Deploy}
    Upgrade: {x-record: dev.unpick.client.wire.Orders$Upgrade}
    NodeList: {x-record: dev.unpick.client.wire.NodeList}
    Chosen: {x-record: dev.unpick.node.http.AdminRoutes$Chosen}
    Choose: {x-record: dev.unpick.client.wire.Orders$Choose}
    Resume: {x-record: dev.unpick.client.wire.Orders$Resume}
    BackupStatus: {x-record: dev.unpick.client.wire.Backups$Status}
    OpenEffects: {x-record: dev.unpick.client.wire.Backups$OpenEffects}
    ReleaseRestore: {x-record: dev.unpick.client.wire.Backups$Release}
    RestoreStatus: {x-record: dev.unpick.model.view.RestoreStatus}
    Erase: {x-record: dev.unpick.client.wire.Erasures$Erase}
    Erasure: {x-record: dev.unpick.model.view.Erasure}
    ErasureCheck: {x-record: dev.unpick.model.view.ErasureCheck}
    ErasureListing: {x-record: dev.unpick.client.wire.Erasures$Listing}
    AddWebhook: {x-record: dev.unpick.client.wire.Webhooks$Add}
    AddedWebhook: {x-record: dev.unpick.client.wire.Webhooks$Added}
    RemoveWebhook: {x-record: dev.unpick.client.wire.Webhooks$Remove}
    WebhookListing: {x-record: dev.unpick.client.wire.Webhooks$Listing}
    NoteToken: {x-record: dev.unpick.client.wire.Orders$NoteToken}
    Audit: {x-record: dev.unpick.client.wire.Orders$Audit}
    CutSnapshots: {x-record: dev.unpick.node.backup.CutSource$SnapshotsOrder}
    CutLog: {x-record: dev.unpick.node.backup.CutSource$LogOrder}
    CutLogPage: {x-record: dev.unpick.node.backup.CutSource$LogPage}
    NoteVerification: {x-record: dev.unpick.client.wire.Orders$NoteVerification}
    AuditEntry: {x-record: dev.unpick.model.api.AuditEntry}
    Standings: {x-record: dev.unpick.client.wire.Topology$Standings}
    Probe: {x-record: dev.unpick.client.wire.Topology$Probe}
    Problem: {x-record: dev.unpick.client.wire.ProblemDetails}
