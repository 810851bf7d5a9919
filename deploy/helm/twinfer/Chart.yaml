apiVersion: v2
name: twinfer
description: One operator's twinfer servers
version: 0.4.0
appVersion: 0.4.0
