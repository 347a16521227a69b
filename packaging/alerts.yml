# Alert rules for Prometheus. Name this file in `rule_files`, and scrape each `metrics` address in a
# job named lanternshelf. The guides for volunteers and stewards say what to do about each.
groups:
  - name: lanternshelf
    rules:
      - alert: LanternshelfDown
        expr: up{job="lanternshelf"} == 0
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start it, and check its log"

      # Each restart begins the other rules' waits anew.
      - alert: KeepsRestarting
        expr: changes({__name__=~"lanternshelf_(steward_)?start_time_seconds"}[2h]) >= 4
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has restarted {{ $value }} times in two hours. Check its log"

      # A rule drops a metric's name, so the name becomes a label. Two alarms would collide otherwise.
      - alert: ServerAlarm
        expr: label_replace({__name__=~"lanternshelf_.+_alarm"}, "alarm", "$1", "__name__", "lanternshelf_(.+)_alarm") > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The server has the alarm {{ $labels.alarm }}. Run `server status`"

      - alert: StewardNotReady
        expr: lanternshelf_steward_ready == 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "The steward is still catching up, or cannot tell its status. Run `steward status`"

      - alert: StewardsLackMajority
        expr: 2 * lanternshelf_steward_stewards_answering <= lanternshelf_steward_stewards
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Too few stewards answer, so no repair can start. Start the others"

      - alert: FilesAtRisk
        expr: lanternshelf_steward_files_at_risk == 1
        for: 30m
        labels: { severity: critical }
        annotations:
          summary: "Losing a tenth of the servers could destroy files. Run `steward status`"

      - alert: BlocksLackCopies
        expr: lanternshelf_steward_blocks_short_percent > 0
        for: 30m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }}% of the blocks lack a copy, and repair is late. Run `steward status`"

      - alert: SpareCopiesOwed
        expr: lanternshelf_steward_holders_owing_spares > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} holders have yet to give or restore spare copies. Run `steward status`"

      - alert: CopiesUnknown
        expr: lanternshelf_steward_holders_unknown > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} holders do not say whether copies are short. Run `steward status`"

      - alert: PublishesRefused
        expr: lanternshelf_steward_publishes_refused == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The network is full. `steward status` says where to add room"

      - alert: ManyServersMissing
        expr: lanternshelf_steward_doubting == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The steward reaches too few servers, and drops none. Check its connection"

      - alert: StewardStatusFails
        expr: lanternshelf_steward_problems > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "`steward status` fails, for {{ $value }} reasons. Run it"

      - alert: RoomRunningOut
        expr: lanternshelf_steward_room_short == 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "Room is running out. Find volunteers with disks"

      - alert: BandwidthRunningOut
        expr: lanternshelf_steward_bandwidth_short == 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The {{ $labels.house }}s' bandwidth is running out. Admit more of them"
