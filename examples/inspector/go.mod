module example.com/inspector

go 1.26.8
