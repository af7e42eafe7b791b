clusters: {usw: {}, can: {}, use: {}, usc: {}}
objects: 4000
rate: 1200
warmup: 0s
duration: 1m
patience: 1s
hold-max: 500ms
new-share: 0.02
roaming-share: 0.06
